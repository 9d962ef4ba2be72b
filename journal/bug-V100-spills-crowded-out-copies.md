# V100. An unmodified peer's overflow crowded out copies of code 0

**Found by** [an internal review](internal-review-25.md#leads), by reading.

**How it showed.** In a test of the book, a new validator whose room was full of what a sentry had spilled kept none of an old validator's ten copies.

**Cause.** Both shared one room, by their senders' addresses. Ordinary load fills that.

**Fix.** Each has a room of its own. A copy of what was spilled before moves to the copies' room.

**Test.** `TestWhatIsSpilledTakesNoRoomFromCopiesOfCodeZero` fails without it.

**Cost.** The log and its memory can hold twice the mempool's `size` more, up to 128 MB.
