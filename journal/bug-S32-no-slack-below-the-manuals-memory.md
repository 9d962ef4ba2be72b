# S32. Go's memory limit left no slack below the manual's figure

**Found by** the internal test of memory bounds, 9 January (bounds5/2 to 5).

**How it showed.** Under four kinds of load a node levelled off at 5,337 to 5,384 MB, so a cap at the manual's 5,240 MB killed it.

**Cause.** Go's soft limit was that very figure. It leaves out the program's own pages, and Go passes it while it collects.

**Fix.** The limit is 128 MB and a twentieth lower: 4,850 MB by default. The scripts of finds 3, 4 and 5 now peak at 4,930, 4,933 and 4,997 MB. What drives them up to the limit is [S33](bug-S33-work-with-no-total.md).

**Test.** `TestGosLimitLeavesSlackBelowTheManualsFigure` fails without the fix.

**Cost.** A node near its limit has 390 MB less for garbage, and collects more often. Throughput was not measured.
