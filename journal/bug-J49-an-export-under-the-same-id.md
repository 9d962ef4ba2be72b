# J49. After an export under the same id, a node waited and gave the wrong advice

Found by [an internal review](internal-review-25.md#leads).

**How it showed.** A node waited for a state that nobody had, and its log advised a backup, or nothing.

**Cause.** Its trust anchor, or the block that `join` had saved, is of the former chain. The node cannot tell that from a false genesis file, which [once switched off the trusted block](bug-J45-joined-and-then-exported.md).

**Fix.** It still waits, since to obey the file could put it on a false chain. If the file begins after the trusted block, it now says so, and names the file and the three settings to clear. The manual had named only the file.

**Test.** `TestAGenesisFileCannotSwitchOffTheTrustedBlock` now requires that advice too.

**Cost.** A restart under the same id takes those steps on every node.
