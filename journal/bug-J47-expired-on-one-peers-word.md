# J47. A joiner that was told that headers had expired never asked again

Found by [an internal review](internal-review-25.md#leads), by reading.

**How it showed.** A joiner's only peer falsely said that the older headers had left the window. Its archive stayed short after an honest peer came.

**Cause.** [M42](bug-M42-longer-unbonding-blocks-joiners.md)'s fix called the archive complete, and nothing looked below a complete one.

**Fix.** While its lowest header is within the window, a node asks all its peers and servers for that one's parent once a minute, and fills in what it can. It stays ready meanwhile.

**Test.** `TestAJoinerThatWasToldThatHeadersHadExpiredAsksAgain` failed before.

**Cost.** Those requests, until the window has moved on. Packets that it gave up are not asked for again, and a search that reaches them still fails.

**What failed on the way.** The first version paused after each fruitless request. With the tests' short interval that left no turn for the filler's other work.
