# V66. With `--trace`, a failure in a block was taken to have changed nothing

Found by the internal review of dependencies, and the internal test of adopters, January 2027 (adopters/5).

**How it showed.** A node with every block said that such a transaction "may have been saved in a block that this node cannot search".

**Cause.** The mark of a used sequence was sought at the start of the log, where that flag puts a stack.

**Fix.** It is sought after the stack's frames, so results that are stored already read rightly too.

**Test.** `TestAUsedSequenceIsKnownWithOrWithoutTrace` failed before.

**Cost.** None.

**Not built.** To look anywhere in the log, where an error may quote a user's text.
