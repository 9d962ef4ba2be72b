# S30. Unread answers of gRPC reflection, and small ones, had no bound

**Found by** the internal test of memory bounds, 9 January (bounds5/1).

**How it showed.** 40 clients sent reflection requests of 1 MB, and read no answer. A validator passed the manual's 5,240 MB in 25 s.

**Cause.** gRPC queues a stream's first answer at any size, and keeps it after the call has ended. Reflection is outside the registrar that gives answers room. Any other answer of under 32 KB took none either, on any number of streams: 34,892 of those took 3,600 MB in 40 s.

**Fix.** Answers of queries, broadcasts and both reflection services take room until they are sent. Small ones have 128 MB of their own. The two runs now peak at 1,413 and 953 MB. No request is refused for its size.

**Tests.** `TestOnlyUnreadAnswersOfReflectionAreRefused` and `TestSmallUnreadAnswersTakeRoom` fail without the fix. `TestSmallAnswersThatAreReadGiveBackTheirRoom` guards clients that read.

**Cost.** Each answer takes a lease, and a buffer of over 1 KB. The time was not measured. The answers of an application's own streams still take no room.
