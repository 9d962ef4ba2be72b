# B215. A full link was offered the whole pool

**Found by** an internal review of 0.4.0, by reading.

**How it showed.** When a message of transactions could not be queued for 10 s, the pool dropped it, with all that it was to push to that peer. It then offered the peer everything that waited, at 34 bytes each, on the link that was already full. What was dropped could also be passed by later transactions.

**Cause.** A dropped message had to be made up for, and nothing recorded what it held.

**Fix.** Nothing is dropped. The message waits for as long as the peer is connected, and the lists behind it were already bounded, and pruned after each block. To put its items back at the front of those lists would have done the same with more code.

**Cost.** One message, of up to 256 KB and one transaction, is held for a peer that does not read, until CometBFT's ping ends the connection.

**Test.** `TestAFullLinkIsSentWhatWasDueInItsOrderAndNothingMore`.
