# C29. One forged event had an innocent sender shunned for an hour

Found by an internal tester of clients and connectors. One endpoint of two gave IBC v2 packets a past deadline and a `version` of 600 KB, for 70 s. Of 30 transfers, 11 were neither received nor refunded, and no risk was shown.

**Cause.** The packet of a timeout or an acknowledgement was taken from an event, and never compared with its commitment. The forged timeout was too large for every endpoint, so [C25](bug-C25-an-innocent-sender-shunned.md)'s appeal
shunned whichever sender the forger had named. An event that names a sender who is not served was then never tried, and so never found to be false.

**Fix.**

- An event counts only while it fits the commitment that the pass has just read, which costs no further request. One that does not is sought again, so a forgery lasts no longer than its endpoint's turn.
- A liar can list a commitment that fits its forgery. So nobody is shunned for a timeout or an acknowledgement until the commitment is proven, under a header that the other chain's client would take.
- A tip at the client's own height needs no path, and so was not checked at all. It must now be the header that the client has. This was found by reading, and has no test of its own.

**Test.** All three cases of `TestAForgedEventCostsItsPacketOnlyTime` failed before. `TestASenderIsStillShunnedForARealTimeoutThatIsTooLarge` shows the other side.

**Cost.** A relayer holds 32 bytes more for each uncleared packet. Where the proof cannot be had, a message that really is too large is tried again, in the end once a minute, and its sender is not shunned.
Liars on both chains together could still forge the client and the header, as in [C28](bug-C28-a-liar-on-each-chain.md).
