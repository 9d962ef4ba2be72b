# V3. Nodes that were cut off together served an old state as the latest

**How it showed.** Two nodes that lost the chain together gave balances up to 95 s old, with `catching_up: false`. One that was restarted refused for a minute, and then did the same.

**The cause.** A node whose last block was old answered unless something proved it behind. A cut is just what keeps such proof away. Three timers had been added to narrow that.

**The fix** turns the rule round. A node answers for the latest state only while its last block is [recent](bug-V4-slow-clock.md), or validators with a third of the power have said in the last 3 s
that the next is undecided. That is a new statement in the guard's roll call, made each second once a block is a second late. The minute after a start, the 15 s of asking servers, and the 3 s after a late block are gone.

That a validator is *at* a height is not enough: it may have precommitted the block, and been cut off as the others committed it. So only one that is locked on no block makes the statement. Nor does one
whose guard is in doubt or has forgotten, since it may be on an old disk.

Taking a transaction and sending a heartbeat say nothing of the latest state, and a stall may need them. They go by the weaker test: the node has been at the tip, and nothing shows that it has left it.
When every endpoint says that it cannot tell, `internal/ibcclient` asks again at the height that they name, which keeps `status`, `doctor` and couriers at work. `lab/review` no longer excuses two nodes that give the same old answer.

**What it costs.** Queries of the latest state, simulations and searches are refused where they used to be answered, rightly as it happened:

- in a stall in which less than a third of the power is up, unlocked and free to sign. The hold on L is such a stall, and so is one at L+1 with the new set away;
- behind stock nodes, which pass no call on, in any stall and whenever a chain without empty blocks is idle;
- on a chain so laden that a block takes over 3 s beyond the pause, for the excess;
- for one or two more blocks after a start.

In a stall, or while idle, each validator signs a call a second, and each node verifies it.

**What it assumes.** A third of the power includes one honest validator, but not a quorum's worth: dishonest validators can make up the third together with honest ones that are cut off. To ask for more would refuse in every stall.

**The tests** are `TestNodesThatAreCutOffTogetherGiveNoOldStateAsTheLatest`, `TestANodeAnswersInAStallWhileAThirdOfThePowerSaysThatItIsOne` and `TestCaughtUp`.
Six rehearsals that cut, pause, starve and skew nodes were run once each afterwards, with an independent client beside them. The oldest state served as the latest was 2.8 s old.
