# G61. With a remote signer, coming back from an unmodified node counted as lost sign state

Found by the internal test of signing, January 2027, as signing/3.

**How it showed.** A validator with 40% ran the unmodified binary for six blocks, and then ours again. It said `a_third_forgot`, and the chain stalled.

**Cause.** CometBFT writes no sign state for a remote signer. The guard excused that only in a home that had never had a guard.

**Fix.** Such a node logs each of its signatures before it sends that. At its start, ours takes the last from the end of the consensus log, if it verifies and is later than the sign state.

**Test.** `TestARemoteSignersNodeComesBackFromAStockBinaryWithNothingLost` failed before.

**Cost.** A node with a remote signer reads one or two files of its log at each start.
