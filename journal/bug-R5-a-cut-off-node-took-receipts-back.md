# R5. A node that was cut off took back receipts that it had given

**Found by** the internal test of adopters, January 2027 (adopters/7).

**How it showed.** A full node gave a transfer's receipt. Its only peer was paused for 8 s, and the receipt became `null`. So did the latest block.

**Cause.** The node refused every search while it was unsure of the tip, even one whose only possible match was in a vouched block. And cosmos/evm turns a refusal into `null`, in eleven methods.

**Fix.** A search that names one occurrence is tried first, and a hit at a vouched height is given whatever the node's standing.
In `examples/evm/nulls.go`, those eleven methods stand before cosmos/evm's own. After a `null` each asks the node whether the thing exists. It passes on the node's refusal, or asks cosmos/evm again if it does exist.
While the node says `catching up` the call waits up to 15 s, since ethers gives up at an error and a handoff may stall for a few seconds.

| Where to wrap | Why not |
|---|---|
| The client that cosmos/evm is given | Its errors are what is swallowed |
| The HTTP handler | `StartJSONRPC` is serving before it returns the server |
| Its typed methods | v0.6 and v0.7 differ in most of their signatures |
| **A namespace that calls the stock one in process** | Chosen. Only its constructor differs by version |

**Tests.** The end of `TestANodeThatHasJoinedForAHandoffServesEthersAndGivesNoFalseNull`, and the search by signature in `TestInAStallABlockThatIsNotVouchedForIsNeitherOmittedNorDenied`, which failed before the fix.

**Cost.** Those methods' answers are encoded twice. A chain must copy the file, since the library does not depend on cosmos/evm.
A node that is cut off still shows a transaction in its own mempool as pending, as an unmodified node does.
