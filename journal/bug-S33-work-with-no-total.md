# S33. Three kinds of work have no total of memory

**Fixed,** by the three fixes in the table below. Each has a test of its bound. The 40 clients were not run again, so no new figure of memory was taken.

- The front end decodes transactions of over 16 KB 8 MB at a time (`TestLargeTransactionsAreDecodedAFewAtATime`), and tells a relay without decoding it.
- The SDK's searches run six at a time. Their test is unmarked.
- Public peers that are not configured share 256 MB for unfinished messages, and the buffer of a large message is let go when it ends (`TestStrangersUnfinishedMessagesHaveATotal`). A peer at a private address is not counted.

**Found by** the internal test of memory bounds, 9 January (bounds5/3, 4 and 5).

**How it shows.** 40 clients drive a node up to Go's soft limit. Since [S32](bug-S32-no-slack-below-the-manuals-memory.md) they stay under the manual's figure, but nothing in the code keeps more clients there. The causes are from reading, and were not profiled.

| Work | Cause | A fix to try |
|---|---|---|
| Broadcasts of empty items: 4 MB by the RPC, or 10 MB by gRPC | The mempool's front decodes each on its caller's goroutine, to twenty times its size or more. One that awaits its turn by gRPC has no room. | One semaphore for decoding, weighed by size. |
| The SDK's search for a page of 30 MB | A small request takes no turn, and its answer takes room only once it is whole. | A turn before the page is built, given up while the search waits ([S17](bug-S17-waiting-searches-kept-their-turns.md)). |
| Strangers' unfinished p2p messages, 76 MB each | CometBFT keeps a buffer for each channel of each peer. | One pool for strangers, with a deadline. |

Most of those searches by REST get 503 `error reading from server: EOF`. The node probably hangs up on its own gRPC connection, which all REST callers share, when their answers fill the room. Bystanders were not tested.

**What was tried.** Only the slack of S32, and the turns of [S31](bug-S31-large-websocket-messages.md) for websockets and gRPC's broadcasts. There was no time to try the three fixes above.

**Test.** `TestTheSDKsSearchesBuildTheirPagesAFewAtATime` is marked, and shows the second. The others have no test.
