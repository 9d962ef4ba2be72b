# C34. An acknowledgement that did not decode was kept for good

Found by an internal tester of [C29](bug-C29-a-forged-event.md)'s fix. For 70 s, one endpoint of two put a stray byte in place of IBC v2 acknowledgements. Of 24 failed transfers, 13 were not refunded.

**Cause.** The event was kept without its acknowledgement being decoded. That failed only when a message was to be made, which was taken for a proof that could not be had, so the event was never sought again.

**Fix.** An event is kept only if all that a message needs of it decodes, be it of a send or of an acknowledgement. One that decodes and is false was already found out by its proof.

**Test.** `TestAnEventThatDoesNotDecodeIsNotKept` failed before.

**Cost.** None to speak of.
