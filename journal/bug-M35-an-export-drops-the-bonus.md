# M35. A restart from an export of the old set's last block drops the handoff bonus

**Found by** the internal test of sources, January 2027 (sources/5).

**How it showed.** Nobody was paid it.

**Cause.** It goes to the signers in the last commit of L+1, and a chain's first block has none.

**Open:** not yet tried. `TestARestartFromAnExportOfLPaysTheBonus` shows it.
