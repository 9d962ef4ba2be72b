# T49. V33's fix undid T18's

**How it showed.** Found by an internal tester of [T18](bug-T18-a-bad-block-that-is-read.md)'s fix, before either was released. One `abci_query` of a damaged old state again had a lone validator set all its data aside.

**Cause.** A read is known for a query's by a method's name on the stack, and V33's fix, written side by side with T18's, removed that method.

**Fix.** The method is back, and says why it is there.

**Tests.** T18's two, `…AsksForABadOldState`, show it. They had not been run after the two fixes met.

**Cost.** None.
