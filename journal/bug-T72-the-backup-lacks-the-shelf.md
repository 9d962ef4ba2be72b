# T72. The manual's backup lacks the blocks that a repair has shelved

Found by the internal test of restores, 9 January (restores/5).

**How it showed.** A node that had once repaired itself was backed up and restored to a new disk as the manual said. It no longer served its former blocks.

**Cause.** The manual named only `data/*.db`.

**Fix.** The backup and the restore now include `history/`. No code changed.

**Tests.** None in the project. The find's script has the former steps written into it, so it still shows the loss.

**Cost.** A larger backup.
