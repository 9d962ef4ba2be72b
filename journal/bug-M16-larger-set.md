# M16. A larger set halted the chain for good

**How it showed.** An internal tester handed a chain with a `block.max_bytes` of 200,000 over to a list of 60. `propose check` found no problem. On executing L every node
panicked with `Negative MaxDataBytesNoEvidence`, and again at each start.

**Cause.** CometBFT 0.38.26 reserves 3,359 bytes of a block for each validator, and panics if that and the pending evidence exceed the limit. Nothing held a set against the limit:
not at the swap, nor at a provider's or staking's later update, nor when governance lowered it. A set that only just fitted left no room for a proposal to mend it, and halted at the first evidence.

**Fix.** At the end of every block the module [raises the limits](../x/changeover/README.md#room-in-a-block) to what the sets of this block and the next two need: their votes, all of `evidence.max_bytes`, and 16 KB and a header's worth of transactions.
It reads them from the store, so it does not matter who changed them, or when. `evidence.max_bytes` grows to hold a forged header of the set, and `block.max_gas` is at least a million.
The doctor, and so `propose`, says what will be raised, and warns if a block will hold under half of what it does. A set of over 10,000, whose votes CometBFT does not pass on, is unusable.

**What was rejected.** To refuse a set that does not fit, and a message that lowers a limit. A refused update freezes the whole set, so whoever can bond one coin or opt in on the provider could keep
jailed and unbonded validators in power. It needs a check in each of four places, and still misses an upgrade's handler. To seat only the largest that fit gives a set that is not the source's.

**Tests.** `TestBlocksHaveRoomWhateverTheSizeOfTheSet`, `TestBlocksHaveRoomWhateverGovernanceSets`, and the doctor's cases for `room`. `TestLimitsThatLeaveRoomStayAsGovernanceSetThem` is the control.
`TestTheLeastLimitsLeaveRoomByCometBFTsOwnCount` fails if a release of CometBFT reserves more. Two tests of the fast mempool, which need blocks of a few kilobytes, now leave the module's end of a block out.

**Cost.** The module overrides governance below these limits, even with no plan: a chain whose `evidence.max_bytes` equals its `block.max_bytes` has the latter raised when it adopts the module. One more read of the store in each block.
A genesis file whose first set does not fit still does not start, and is mended by editing it.
