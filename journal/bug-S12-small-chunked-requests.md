# S12. An idle node took only 32 small requests that named no length

**Found by** the internal test of answers, January 2027 (answers/9). Of 60 chunked broadcasts of 500 bytes, 28 got HTTP 429.

**Cause.** Each was counted as `max_body_bytes`.

**Fix.** Such a body takes room as it comes. It costs nothing.

**Test.** `TestARequestOfUnknownLengthTakesOnlyTheRoomThatItNeeds`, which fails without that.
