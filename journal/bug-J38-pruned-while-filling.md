# J38. On adoption, nodes pruned the blocks that their archives needed

**How it showed.** An internal tester of the operator's tools suspected it, by reading. A chain that prunes adopts the module, with `archive-since` at its oldest block. Every node prunes that block before its archive has got down to it, and stays in `filling_archive`. Its packet events are lost.

**Cause.** The archive is filled from the newest block down, and nothing held up pruning meanwhile.

**Fix.** `Commit` asks for no pruning while the archive is incomplete and the node has blocks below it. That holds from the upgrade's own block on. A node that joined has no such blocks, and prunes as before.

**Test.** `TestANodeThatBeginsToArchivePrunesNothingThatItHasYetToTakeIn` failed before.

**Cost.** Blocks pile up for that time. The old binary prunes until it halts, so `archive-since` must be a block that is still there then.
