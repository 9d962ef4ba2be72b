# G100. Restarted validators wait for a proven block that never comes (open)

This was the last sentence of K7's row. It is a stall, and no fork, so it is filed apart. [K7's entry](bug-K7-restored-whole.md#a-commit-without-its-block) has the cause, what was fixed, and why joining later rounds is unsafe.

**Open** if no waiting node has the block, if precommits need extensions, and at L. The way out is the override.

**Test.** `TestARestartedValidatorJoinsALaterRoundIfAProvenBlockNeverComes` is marked.
