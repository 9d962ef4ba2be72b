# B83. Subscriptions held up blocks, and one block took gigabytes

**Found** by an internal review of 0.4.0.

**How it showed.** With 500 subscriptions that matched nothing, a full node all but stopped within 25 s at 400 payments a second. With 500 to `NewBlock`, one event of 29 MB took 5.2 GB. A slow subscriber could also keep 200 whole blocks.

**Cause.** Clients subscribed to CometBFT's bus. Its one goroutine matches each event against each query, and copies all of the event's attributes for each. When it was behind, the publisher waited, and then consensus did. Each subscription also copied an event's text twice before it asked for room.

**Fix.** Clients subscribe to package `feed`. Publishing puts a pointer to a batch in each queue, and waits for nobody. A subscription matches in its own goroutine, in turns that give way to blocks, and within the public's budget. A condition of equality is one look in a map. One that is 64 MB behind, or over its buffer for 10 s, ends with an error. An event's text is made once, and written to each socket with no copy. The count of who wants transactions, and the cache of texts, are gone.

| Option | Why not |
|---|---|
| Keep the bus, and drop blocks when it is behind | One stranger's queries would end every relayer's subscription. |
| A bus for each subscriber | Each would spell out every attribute again. |
| Charge each subscriber for the shared text | An honest crowd would displace each other for memory that nobody uses. |

**Measured,** once. The full node's lag stayed at 0 blocks under the 500 costly queries, whose subscriptions were all ended with the error. At 2,500 payments a second, 498 of 500 plain subscriptions to a recipient were at first ended too, since each looked at every transaction within a tenth of a core. Now the values of a tag are gathered once for a block, so that one with nothing for a wallet costs it one look, and none was ended. The event of 31 MB took the node from 219 to 696 MB, and no websocket was closed.

**Tests.** `TestASubscriberThatNeverReadsHoldsUpNoBlock`, `TestALargeEventIsCopiedForNoSubscriber`, `TestOnlyASubscriberThatIsTooManyBytesBehindIsEnded`, and `TestASubscriberHearsWhatCometBFTsBusWouldTellIt`, which compares the two.

**Cost.** An event of 256 KB or more comes in several websocket frames. A subscriber's lag now counts the events that it has yet to look at, whether or not they match.
