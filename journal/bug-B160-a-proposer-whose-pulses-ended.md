# B160. A validator whose pulses had ended lost every turn

**Found by** an internal review of 0.4.0, on real nodes.

**How it showed.** A validator that went back to the stock `start` lost each of its turns to propose, until the others restarted. It voted throughout, and got none of 15 turns.
A clock that is set back, or the loss of its one sentry of our kind, would have done the same.

**Cause.** The rule for a proposer that is behind went by the height in its last pulse, however old that was.

**Fix.** A pulse's height counts only while that pulse lasts, and a vote at a later height outranks it. This came with [the one rule for a proposer's wait](why-rounds-end.md).
To forget a validator's pulses once it votes again would also have done. But a vote already outranks a stopped pulse, and the height was the one use that overlooked that.

**Cost.** None.

**Test.** `TestAProposerWhosePulsesHaveEndedIsWaitedFor` was marked as expected to fail, and passes. The review's script and its control now show nothing.
