# C36. An event could name another channel

Found by an internal tester of [C29](bug-C29-a-forged-event.md)'s fix. One endpoint of two named another channel as the source in the events of acknowledgements, for 40 s. Of 24 failed transfers, 7 were not refunded, and no risk was shown.

**Cause.** A channel's commitment covers neither end of a packet, and only the source's port was compared with the lane. The forgery fitted, and a message was made for the other channel. If that has no such packet,
the chain calls the message redundant, which is no reason to seek the event again.

**Fix.** An event counts only if both of its ends are the lane's. Every field of a packet is now compared with something.

**Test.** `TestAnEventFitsOnlyIfEveryAttributeIsTrue` failed before, for three of the eight attributes.

**Cost.** None.
