# M30. After an export, absent proposers were passed over in seconds

**Found by** the internal test of sources, January 2027 (sources/4).

**How it showed.** Fifteen seconds after a restart from an export, the chain had shed two new validators, where the plan said ten minutes.

**Cause.** The first block noted since when they were unheard, and its time is the genesis file's.

**Fix.** That is first noted in the second block.

**Test.** `TestARestartFromAnExportDoesNotShortenTheWaitForAbsentProposers`.
