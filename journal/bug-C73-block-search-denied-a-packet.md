# C73. `block_search` denied a packet that a block had sent

Found by the internal test of the fixes of links, 9 January 2027 (links3/5).

**How it showed.** Governance sent a packet, which was in flight at a restart from an export. For a query that named its sequence, ports and channels, `block_search` then found nothing, and `tx_search` counted one. Both were false.

**Cause.** The fix of N1 gave its placeholder to whoever asked in Hermes's words. State proves that a packet was emitted, but not whether by a transaction or a block.

**Fix.** Only a caller whose `User-Agent` begins with `hermes/` gets the placeholder. Every other gets the error from both routes. N1 had rejected this because a proxy may change the header. That leads to the error, which is the safe side.

| Design | Why not |
|---|---|
| Fail `block_search` for Hermes too | It ends its round of clearing there, which is N1 |
| Count a placeholder block | That names a block which did not emit the packet |
| Keep the placeholder for acknowledgements alone | A block can write those too, and Hermes would stop after an export |

**Test.** `TestARelayersSearchForAnOldAcknowledgementDoesNotFail` now asks as another client first, and failed before.

**Cost.** Behind a proxy that replaces the header, Hermes needs `excluded_sequences`. Hermes's own `block_search` is still empty. It concludes only that the endpoint lacks the data, and says so.
