# B146. A long history froze the courier's view of the chain

Found by an internal review of 0.4.0 (links-6), 10 January 2027.

**How it showed.** An endpoint listed 10,000 handoffs at height 2, and took 2 s over that block. The clients missed the real handoff, and expired.

**Cause.** A poll fetched a header for every entry, and published the tip only afterwards. A true block that was no handoff was not remembered.

**Fix.** Such a height counts as sought in vain. A poll begins no fetch after 2 s, publishes what it has, and leaves the rest to the next. An endpoint that took so long is left.

**Weighed.** With a deadline for the whole poll, a courier whose only endpoint is slow would never see a tip. Publishing the tip before the history would have updaters bisect for a handoff that they are about to be told of.

**Test.** `TestALongHistoryDoesNotHoldUpTheFeed`.

**Cost.** One slow poll of a good endpoint sends the next poll to the spare.
