# B110. `export --trusted-height` failed on a pruned or state-synced stock node

**Found by** an internal review, in January 2027. The guide said that any node would do. On a stock node that had joined after the client's last update, the command said `height 3 is not available`.

**Cause.** `export` fetched the header at the trusted height, only for its `NextValidatorsHash`. The module had the set, but answered only if given that hash.

**Fix.** `PastValidators` answers without a hash, for the heights that its records cover, and `export` asks so when it cannot have the header. A chain whose set had never changed had no record before its 1,024th block, so the module now writes one in its first block. Nothing in `export` can check that set, but the client does.

The same mistake stopped `export` at a later handoff that changed only the pay, whose header nobody keeps. It now passes over that by the recorded sets.

**Weighed.** A flag for the hash would have the operator copy it from the other chain. Answering with the oldest known set for any earlier height needs no first record, and gives wrong answers.

**Cost.** One more lookup in each block. The chain needs this release's module.

**Tests.** `TestUpdatesAreExportedFromANodeThatJoinedAfterTheHandoffs`, `TestASetIsGivenWithoutItsHashOnlyWhereTheRecordsAreCertain`, `TestAPrunedHandoffThatChangedNoValidatorIsPassedOver`.
