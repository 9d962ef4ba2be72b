# V126. A refusal advised passing over a good packet

**Found by** the internal test of clients' records, January 2027. A joined node was a few blocks short of a send, and its refusal named Hermes's `excluded_sequences`.

**Cause.** A send that the state does not commit to got the words that are meant for a gap.

**Fix.** Other nodes know that error by its words, so those stay. It now goes on to say that this packet is cleared or later, and is not to be passed over.

**Test.** `TestNobodyIsToldToPassOverASendThatIsStillToCome` failed before.
