# U6. A lasting `slow` or `throttle` turned off 6.1 and `comeback`

**How it showed.** With every node slowed to stand for distance, a validator could stay at height 2 and both checks were shown as kept. No excused link was listed either.

**Cause.** Any delay excused a node altogether, and a check that returned early on an excuse said nothing.

**Fix.** A slowed node has more time, by the amount of the fault, and must at least be gaining blocks or state. A throttle counts only on a node of the chain.
A live check that uses an excuse says so in `audit.unchecked`, and the headline then says that the promises were kept as far as they could be checked.

**Tests.** `TestDistanceDoesNotExcuseANodeThatIsStuck`, `TestASlowedNodeNeedOnlyBeMovingAndThatIsListed`, `TestALinkThatIsExcusedIsListed`.
One case of `TestWhatExcusesANodeThatIsLeftBehind` asserted the old excuse, and now asserts the opposite.

**Cost.** None. The published reports of `peak.toml` and `wide-30gb.toml` were not made again.
