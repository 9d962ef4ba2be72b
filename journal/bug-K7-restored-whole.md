# K7. A set that was restored whole, and cut off, forked

**Open, since [no code can close it](#what-is-left-and-why-no-code-can-close-it),** and not to be narrowed further. The stall at the end of this entry is now [G100](bug-G100-a-commit-without-its-block.md).

**Copies are noticed, as new files or over the old ones.** `last_signatures.json` holds its own time of birth, which no copy keeps. It is made anew at each write,
so older content that is written over it names another time too. Such a node counts as having forgotten, so a third of the power stalls and does not sign.
`TestASetRestoredFromCopiesOfItsHomesDoesNotSignTwice` shows the first, and `TestASetWhoseFilesAreOverwrittenInPlaceDoesNotSignTwice` the second, which signed twice before.

**Cost.** A third of the power that moves to other disks in a stall needs the override, and so does a chain's only validator.
The file and its folder are synced at every signature. A file system with no times of birth shows only the time of the last change, so there [a `chown` counts as a restore](bug-G25-touched-is-not-restored.md).

**A snapshot of a disk cannot be noticed.** Take two histories. In one the set crashes at height h, and starts again at time t. In the other it is snapshotted at h, goes on, is rolled back, and starts at t, cut off from every node that saw more.
Each node has the same bytes, with the same times of its files, reads the same clock, and hears the same messages. A new boot id, or a new machine, may come with either. So it does the same in both, whatever its code.
If it signs, it signs twice in the second, against promise 1.10. If it does not, no set ever resumes from a common loss of power without people, against 4.7, and they would have to make the same guess.
Waiting longer, or refusing after a long outage, only moves t. Nor would never resuming be enough: a snapshot that includes memory comes back with no start at all.

Only state that no restore touches tells the two apart. The guard uses what there is: any peer that can be reached, and a `config` on another volume. A remote signer has its own.

## It also forked without being cut off, and N6

The proof above was stretched too far. Four validators were restarted from untouched homes with only each other as peers, and two honest `rpc_servers` nine blocks ahead.
They committed other blocks. The node had asked the servers, and knew that it was behind. The guard was never told: it had been built to believe no claim of height, before the node could prove one.
N6 is the same for one validator behind a stock sentry that is restored with it.

**Fixed** in `signer/proven.go` and `tip/watch.go`.

- No vote or proposal is signed below a proven height. A node in doubt signs none at that height either.
- A node in doubt counts towards no quorum, not even its own, until each server has answered or had 5 s. So those that list servers also protect those that list none, once they have a third of the power.
- The node asks first for the commit of its very next block. It used to ask for the one after, so a server that was one block ahead proved nothing. The node knows who signs the next block, so this holds across any change of set.
  If the server has pruned it, the node asks for the server's latest, which counts if a third of the node's own set signed it.

| Option | Why not |
|---|---|
| Go by the height in a server's `/status` | One lying server would silence the validator. |
| Withhold at the proven height itself, always | A faulty validator can complete a commit with a precommit that it keeps to itself, and show that without the block. All would then wait for good, where another round decides the block again. The next height's commit shows that a third has the block. |
| Keep the highest proof ever seen | A set that has left can sign any height. The node drops a proof whose signers it has seen leave, so the guard reads it afresh at each tick. |
| Wait until some server answers | `init` lists none, and a set that lost its power has often lost its servers' too. |

**Cost.** In a stall a server that never answers delays a restarted validator by 5 s, and each is asked twice a second, where it was asked once.

**Tests,** on real processes: `TestASetRestoredFromSnapshotsSignsNothingWhileItsServersAreAhead` and `TestAValidatorRestoredWithItsStockSentrySignsNothingWhileItsServersAreAhead`. Both fail at f060093. Their server takes 2.5 s to answer.
`TestASetResumesThoughAServerNeverAnswersOrNoneIsListed` is of what must not hold a set back.

**The limit that is left.** More than two-thirds of the power is restored from snapshots of its disks, and in the seconds for which it listens, neither a peer nor a server shows it a later signature of its keys or a later commit that it can check.
The two histories above are then the same to every node. A commit that it cannot check is no different from a forgery, so heeding one would let any peer stop any set from resuming.
Each condition is needed: the tests above have one server, `TestASetRestoredFromSnapshotsDoesNotSignTwiceIfItReachesOnePeer` one peer, `TestRestoredValidatorsWithNobodyToAskAreStoppedByTheirKeepsakes` a `config` that survived, and those at the top copies in place of snapshots.
The attempts that were built are the stamped files, and the servers' proof.

## A third was enough, and a failed server was permission

The internal test of signing, January 2027, showed the wider case on real processes, as signing/K7. Validators with 40% were restored from snapshots, and met one with 30% that had merely stopped there. They committed second blocks within 13 s, and a payment was gone.
The limit above was too wide in another way too. "Refusing after a long outage only moves t" is true, but real snapshots are minutes or days old, and real crashes are over in less.

**Fix.** It is in `signer/absence.go`. A node notes every 30 s that it runs. If it starts over five minutes after that note, it says `returned` in its calls, and signs in a stall only on evidence: validators with a third of the power are at its height, and have neither returned nor lost their sign state.
No later height can have been decided without one of them. The note keeps its old time until the node is cleared, so a second start does not pass for a quick one. A home with no note goes by its last vote.

| What else might tell a restore from a crash | Verdict |
|---|---|
| A server that fails, or none | No evidence. |
| A server that answers with the same height | No evidence by itself: it may have been restored too, or be the sentry of the validator that stopped. It counts only if it is one of our nodes and not `catching_up`, which in a stall rests on the pulses of a third. |
| Sentries at the same height | No evidence, for the same reason. |
| The age of the last block | It would hold back a quick restart in a long stall. |
| A clean stop | Snapshots are best taken after one. |
| A remote signer's memory | It protects by itself if it is elsewhere. The node cannot tell that it was not on the same disk. |
| The boot's id, the mount, or a folder's time of change | A reboot changes the first two, and a rollback in place none. A new log file changes the third. Each would stop a set that had only crashed. |

**Tests.** `TestValidatorsRestoredFromSnapshotsOfTenMinutesAgoSignNothing` runs real processes that are each other's servers, and sets the note's time back in place of waiting.
`TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther`, `TestAValidatorThatWasLongAwayDoesNotGoByItsStockSentries` and [the model](signing-model.md) fail without the fix too. `TestAfterALongAbsenceASetResumesIfAThirdStayedOrIsOverridden` is of the ways out.

**Cost.** A restart within four and a half minutes takes as long as before, and so does an upgrade, however long its halt. Operators must now step in:

- if over two-thirds of a set was down for five minutes. That includes a chain's only validator, and a new set at the handoff. An override on a third of the power frees the rest.
- if a validator behind unmodified sentries was down so long, the chain needs it, and none of its servers is one of our nodes.

### What is left, and why no code can close it

A snapshot still passes for a crash if it is under five minutes old, or is of an upgrade's halt, or of a chain with no block. `TestValidatorsRestoredFromSnapshotsOfAMomentAgoSignNothing` is marked, and signing/K7, whose snapshots are seconds old, still shows it.

Take validators A with 40%, and C and D with 30% each. At time s, height h is undecided. Let t be a little later.

1. **A crash.** At s, all lose power. C stays down. At t, A and D start.
2. **A restore.** At s, D loses power, and A's disks are snapshotted below the file system. A and C commit h. Both go down, and so does every node that heard them. A's disks are rolled back. At t, A and D start.

From t on, each running node has the same bytes in both runs, with the same times of its files. It has just booted, reads the same clock, and can reach the same nodes, of which the same is true. So by induction on the messages, it does the same in both, whatever its code. A random choice has the same odds in both.

In the first run, 70% is back with sound disks, and must commit h with no operator: check 4.7 gives it 60 s, and so does the brief if h is the handoff's. So it commits h in the second run too.
That block is not the one that A and C committed, which may hold any transaction sent after s, and of which nothing that runs has a trace. So the second run forks.

The argument holds for any t - s after which a crashed set must resume by itself. So the only choice is that span. It is five minutes for a crash, which covers a reboot. It is unbounded at an upgrade's halt and at genesis, where every validator is away for as long as people take, and must need no override.
Only state that the restore does not touch breaks the likeness: a running peer or server that saw more, a third that stayed up, a `config` on another volume, or a remote signer. Each of those is used, the last [also before its node counts as having stayed](bug-G82-a-replaced-holder-stayed.md).

A snapshot that includes a machine's memory comes back with no start, and the guard does not measure that absence. The proof does not cover an old one: the clock's jump could tell. That has not been built.

## The internal test of this fix, 9 January

It forked the chain once more (signing2/4). A full node that had stopped at its own `halt-height` said that it was not catching up, and restored validators took that for the word of a third. A server now counts only if it also answers a query of the latest state, at that height. `TestAServerThatRefusesTheLatestStateVouchesForNoHeight` is of that rule.

**It accepted the proof only for snapshots under five minutes old.** The proof does not cover old snapshots with memory, a validator's own `halt-height`, or a commit without its block. The exemptions for upgrades and genesis rest on check 4.7, and not on the brief. The stall after five minutes is a bug of its own: [G67](bug-G67-a-long-outage-needs-the-override.md).

## Its neighbours

| Case | Fix | Test |
|---|---|---|
| A snapshot of any age, on a machine that kept running and saw that home sign since | [The machine's memory](bug-G80-a-stale-memo.md) has a later signature, so the home counts as a copy does, and [signs only above it](bug-G81-signed-again-at-the-memo.md). | `TestValidatorsRestoredOnMachinesThatKeptRunningSignNothing` |
| An old snapshot with the running process in it | The guard reads the clock before each vote and tick. A gap of five minutes through which the machine did not run is a start after a long absence: the process takes a new name for the lease, and counts only what was signed since. | `TestAProcessThatComesBackWithItsMemoryCountsAsLongAway` |
| An old snapshot after a node's own `halt-height` | Calls say that the node halted there. That excuses an absence only if over two-thirds say so, or the machine's memory has that halt and no later signature. A halt by `x/upgrade` is the chain's, and still needs nobody's word. | `TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther` |

[The model](signing-model.md) forks without each. The second was tested with a clock that the test moves, and with no real virtual machine.
signing/K7 restores with no reboot, so it no longer shows the bug. The proof above has a reboot in both runs, and stands. Its marked test now has one too.

**Cost.** A clock that is set five minutes ahead, or a virtual machine that is frozen for so long, counts as a long absence. That is a few blocks on a moving chain, and the override for a sole validator.
An upgrade by `halt-height` that takes five minutes needs the override if the machines cannot vouch, as at the upgrade from 0.2.0, and two-thirds or less are heard to have halted. Nobody is heard through an unmodified sentry.

**Still open.** A process that comes back with its memory reads the old time until its clock is set, and a hypervisor may advance its uptime too. To that process nothing has happened, or only a pause.

`TestOldSnapshotsThatPassForAWaitingSetDoNotForkTheChain` is marked for that case, for a whole set's halt, and for homes that had never started.

## A snapshot of genesis

[A review](internal-review-27.md) pointed out that the first height excused every absence, though only a first start needs that.

**Fix.** The note names the first height while the node waits for that block. A home that comes back to that height with such a note, over five minutes old, is as long away as at any other.
The note's age alone would not do: a home that starts from an export has old votes, and may have an old note, of the chain before.

**Tests.** `TestOnlyAHomeThatHasWaitedForTheFirstBlockBeforeCanHaveBeenLongAwayFromIt` failed before, and the kind `genesis` of the test above forked. Both run real guards with their files, and no processes.

**Cost.** If over two-thirds of the power starts a chain, stops before its first block, and comes back over five minutes later with the same `data`, it needs the override. A trial start by two of four also stalled a later launch by three.

**Open,** as the kind `unstarted`: a snapshot from before the home's first start, or from its wait for `genesis_time`, in which the guard does not run. It has the very bytes of a home that starts for the first time, which must sign.
The review's other two ideas, two-thirds' word for a halt and joining later rounds, have not been built.

## A commit without its block

A faulty validator can complete a commit in private, show it to validators that restart, and keep the block. They then signed nothing at that height.

**Fix.** After 5 s, such a node gives the commit's precommits to its own consensus, and the block from `prevoted/`. If a third of the power waits, one of them precommitted that block, so it commits and the rest fetch it. Nothing is signed.
`TestValidatorsThatAreShownACommitAndNeverItsBlockCommitTheirOwnCopy` stalled without it.

To let them join later rounds was weighed. The commit may be all that shows a restored validator that it has lost a life, in which it may have voted in those rounds.

**Open** if no waiting node has the block; if precommits need extensions, which a commit lacks; and at L, where consensus must get its precommits [only through the hold](../node/README.md#at-the-handoff). `TestARestartedValidatorJoinsALaterRoundIfAProvenBlockNeverComes` stays marked.
