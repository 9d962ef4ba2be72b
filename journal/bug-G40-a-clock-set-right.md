# G40. A validator whose clock was set right was not heard

**How it showed.** An internal tester of consensus and signing suspected it, by reading. A validator's clock is some minutes ahead, and is set right at a restart. Its peers ignore its calls for those minutes, so a stall that needs it lasts as long.

**Cause.** A call replaces only one with an earlier time, and a new process did not know the time of its last.

**Fix.** A peer shows whoever asks about a key that key's last call, as it did already if there was a warrant. A validator dates its next calls after one of its own that verifies, unless that is over ten minutes ahead.
Letting peers take an earlier call once the later has lapsed would have let anyone replay old ones.

**Test.** `TestAValidatorIsHeardOnceItsClockHasBeenSetBack` failed before. It was not run on real nodes.

**Cost.** An answer has one more call in it. One direct peer must still have that call: if all of them have restarted too, or are older, nodes further off ignore the validator as before. That is listed with [G42](bug-G42-a-failback-in-a-stall.md).
