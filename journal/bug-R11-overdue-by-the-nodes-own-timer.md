# R11. A healthy node said `catching up` to two lookups in five

**Found by** the internal tests of answers and of plain use, January 2027 (answers/5, and half of user/6).

**How it showed.** The validators paused 5 s between blocks, and a full node kept its default of 920 ms. Late in each pause it refused lookups of pending transactions.

**Cause.** `Late` and `Overdue` went by the node's own `timeout_commit`.

**Fix.** They go by the chain's measured pace, if that is slower. [R12](bug-R12-a-pace-capped-by-settings.md) is what remains.

**Test.** `TestABlockIsNotDueSoonerThanTheChainsPace`.

**Cost.** None found.
