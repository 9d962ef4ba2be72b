# M35. A restart from an export of the old set's last block drops the handoff bonus

**Found by** the internal test of sources, January 2027 (sources/5).

**How it showed.** Nobody was paid it.

**Cause.** It goes to the signers in the last commit of L+1, and a chain's first block has none.

**Fix.** Block L records who signed the block before it, and a first block, which has no commit, pays those. L's own commit is never in the state, so no export could have it.

**Cost.** After such a restart, a validator that signed only one of the two blocks is paid by the earlier.

**Test.** `TestARestartFromAnExportOfLPaysTheBonus`.
