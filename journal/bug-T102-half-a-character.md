# T102. `name-clients` took broken UTF-16

Found by [an internal review](internal-review-23-manual.md).

**How it showed.** A file with half a character was read with U+FFFD in its place, and so would be saved.

**Cause.** Only the node's own settings had that check.

**Fix.** It is now in `textfile.Read`, which both use.

**Test.** `TestAFileWithHalfACharacterIsRefused` failed before.

**Cost.** A courier refuses such a file too, even if the damage is in a comment.
