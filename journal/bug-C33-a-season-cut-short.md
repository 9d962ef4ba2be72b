# C33. One endpoint could cut a handoff's season to nothing

Found by an internal tester of [C30](bug-C30-a-handoff-that-was-made-up.md)'s fix. One endpoint of two always said that the handoff was just under an hour old. The budget stayed shut at a real handoff, and a packet expired.

**Cause.** If every endpoint named an end of the season that was yet to come, the earliest was taken, and no proof was sought.

**Fix.** The word of all is enough only if their ends are within 2 s of each other. Otherwise the record is proven. The earliest end still holds where no proof can be had.

**Test.** `TestOneEndpointCannotCutTheSeasonShort` failed before.

**Cost.** While L is published, an endpoint that answers over 2 s after another makes each look take a proof.
