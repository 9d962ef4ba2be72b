# S6. One malformed block from a stranger took 5 GB

**Found by** the internal test of inputs, January 2027 (inputs/3).

**How it showed.** A block of 96 MB had 48 million empty signatures in its evidence. Two such now take a node from 169 to 348 MB.

**Cause.** Only the block's two commits were counted before it was decoded, and CometBFT gathers up to 100 MB from any peer.

**Fix.** Every list is counted (`catchup/bounds.go`), by the code that the archive had, which is now `node/internal/undecoded`. The evidence channel had the same flaw at 1 MB, and is counted too.
A stranger's connection gives up at the chain's `max_bytes` and 8 MB. A check in the filter would come too late, since 40 peers would by then hold 4 GB.
The limit is never below the default of 21 MB, and configured peers have none but CometBFT's, because a node that is behind does not know the chain's latest `max_bytes`.

**Tests.** `TestEveryListOfABlockIsCountedBeforeItIsDecoded` and `TestOnlyAConfiguredPeerMaySendMoreThanTheChainsBlocksHold` fail at d4857e1e. There are also `TestEvidenceIsCountedBeforeItIsDecoded` and `FuzzABlockThatIsLetInDecodesInBoundedMemory`.

**Cost.** One more private field of CometBFT's. An honest stranger is dropped for a true block that has over 131,072 transactions of under 64 bytes, or is far above the size that the node knows. Such a block needs a configured peer, or consensus.
The test found the same flaw in CometBFT 0.38.27. It has not been reported there yet.
