# G15. The `unsolicited BlockResponse` was the second copy of a block

Block sync asks two peers for a block, applies the first copy, and forgets that it asked. CometBFT's filter then dropped the other peer for its late copy. Blocks are now expected from any peer that block sync has been told of,
within the same bounds on signatures. So such a peer, which has given a proof, can have the node decode a block that it did not ask for. The test is `TestAPeerIsNotDroppedForTheSecondCopyOfABlock`.

`make wasmd-test` passed its one run at c0eb883, with its check of the logs unchanged.
