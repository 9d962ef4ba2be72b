# V170. Ethereum filters and subscriptions skipped logs

Found by the internal tests of clients' records and of the operator's tools, 9 January 2027 (record8/5 and tools8/1).

**How it showed.** After a busy contract had made 110,000 logs, a quiet contract's filter gave one of its two. A subscriber that had paused got about 75,000, and stayed connected. Neither got an error.

**Cause.** cosmos/evm keeps all logs in one ring of 67,584, and moves a reader that has fallen out of it to the oldest part. Heads and pending hashes have such rings too.

**Fix.** For each filter, `filters.go` keeps an offset that is no later than cosmos/evm's. If the ring has passed that after a poll, the poll fails with `fallen behind`, and the filter is removed.
`subscriptions.go` serves `eth_subscribe` from the rings itself, and closes the socket with those words if a read does not begin where the last ended. So `newHeads` no longer needs cosmos/evm's messages rewritten.

**Not built.** A queue and a write deadline in the relay would not have been enough. cosmos/evm's own writer can fall out of the ring, and nothing outside it can tell.

**Test.** `TestAFilterOrSubscriptionThatFallsBehindEndsAndSkipsNothing` failed before on both versions. `TestEachKindOfFilterAndSubscriptionIsServed` covers the rest of the new path. `make evm-test` has both.

**Cost.** A client that falls behind must start again, and use `eth_getLogs` for the gap, even if none of the lost logs was its own. All of a socket's subscriptions end together. Beyond 65,536 filters, the longest idle is `not found`.
A subscription's criteria are now read by go-ethereum's rules, as a filter's are, so a short address or topic is refused where it was padded.
