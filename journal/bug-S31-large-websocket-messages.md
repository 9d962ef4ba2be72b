# S31. Large calls by websocket, and large broadcasts by gRPC, ran all at once

**Found by** the internal test of memory bounds, 9 January (bounds5/2 and 6, and variants of 3 and 4).

**How it showed.** 40 local clients took a validator past the manual's 5,240 MB with each request in the table.

**Cause.** A private websocket's calls took no turn. Its message counted as stalled while it was being answered, so it lost its room, and stayed in memory. `block_search`, `unsubscribe` and the SDK's search parsed a query of any length. A broadcast by gRPC took neither room nor a turn once it had come.

**Fix.** A message keeps its room until it is answered. One of 256 KB or more, or that asks for blocks, results, a search or the mempool, takes turns as by HTTP. Queries are measured before they are parsed. Broadcasts of over 1 MB by gRPC run four at a time.

| Request | Peak now, MB |
|---|---|
| `block_search` of 8 MB | 1,927, or 1,885 if it is all spaces |
| `check_tx` of empty items | 1,228 |
| `block_results` of 44 MB | 3,921 |
| `BroadcastTx` of 10 MB | 4,983, which is still at Go's limit ([S33](bug-S33-work-with-no-total.md)) |

[S32](bug-S32-no-slack-below-the-manuals-memory.md)'s slack alone did not keep the last two under the cap.

**Tests.** These fail without the fix: `TestAWebsocketsMessageKeepsItsRoomWhileItIsAnswered`, `TestAPrivateWebsocketsLargeMessageWaitsForATurn`, `TestLargeAnswersAreBuiltAFewAtATime`, `TestALongQueryIsNotParsedToUnsubscribe`, `TestOnlyAHugeSearchOfBlocksIsRefusedForItsLength` and `TestOnlyLargeBroadcastsTakeTurns`.

**Cost.** Those calls can now wait. `block_search` refuses a query of over 16 KB, which CometBFT takes.
