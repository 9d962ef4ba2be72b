# J43. A joiner served a liar's genesis file as its own

Found by an internal tester of lying servers. [J5](bug-J5-a-false-genesis-file.md) had left it so, since others join through that route.

**How it showed.** The first RPC server changed the balances in its genesis file. The node joined, and gave that file to anyone who asked `genesis` or `genesis_chunked`.

**Cause.** No hash covers the file. The node did not believe it, but handed it on. CometBFT also kept a copy in `state.db`, and served that even once the operator had put the true file in the home.

**Fix.** While the file is the one that `join` supplied, both routes give an error, and CometBFT keeps no copy. A joiner no longer needs any server's file: it has the chain's id [from what it trusts](bug-J44-the-first-servers-word.md), and writes a file with that alone if none gives one.

**What was weighed.** To serve a file with only the id: an indexer would take that for a chain that began empty. To serve one on which the servers agree: all of them may lie.

**Test.** `TestAJoinerHandsOnNoGenesisFileThatItHasFetched` failed before. It also joins a second node through the first, and then gives the first the true file.

**Cost.** Whoever wants the file must ask a node whose operator has supplied it. So must `join` of 0.1.0. The node relies on one more key of CometBFT's.

**Limits.** A home that joined under an earlier version loses the copy in `state.db` only if it is started once before its file is replaced.
