# M62. Two clean stops stalled the chain if the first had been shed by then

**Found by** the second internal test of the module's fixes, 9 January (notices4/3).

**How it showed.** A validator of 22% stopped, and was shed for its silence. Then one of 29% stopped, and the chain stalled with a third of the cap unused.

**Cause.** A leaver that still signed was shed only if it fitted the rest of the allowance whole. Once it was silent, there was no block in which to shed a part.

**Fix.** As a last choice, the chain sheds in part any leaver that would have fitted the unused allowance of the plan's start.

**Cost.** Such a validator loses part of its seat for a restart, until its heartbeat.

**Test.** `TestALeaverIsShedInPartBesideOneThatWasShedEarlier`.
