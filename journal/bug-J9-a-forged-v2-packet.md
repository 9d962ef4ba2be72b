# J9. An IBC v2 acknowledgement was accepted with a forged packet

**How it showed.** A transaction that delivers any data under a sequence that has been received succeeds, with no proof. The archive took it as proof of what had been delivered.

**Cause.** Only the transaction's success was looked at, and not each message's response.

**Fix.** The responses are in the result's data, which is proven. A v2 delivery counts only if its response is SUCCESS, and a channel's only if it is not NOOP, also inside `MsgExec`.

**Test.** `TestADeliveryThatChangedNothingProvesNoV2Acknowledgement`, on ibc-go itself. The other tests' application now returns such data.

**Cost.** A joiner does without a v2 acknowledgement whose transaction has a message that gave no response.
