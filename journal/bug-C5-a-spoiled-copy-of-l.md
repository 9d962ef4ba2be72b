# C5. One spoiled copy of header L was kept until a restart

An endpoint spoiled a signature beyond the quorum, once. The feed kept that copy, no message could be made of it, and only a failure to find a path made the feed doubt.

Such a copy is no longer admitted ([J2](bug-J2-an-answer-that-panics.md)). The feed also fetches its headers anew, from another endpoint, when no message can be made of one, and at every fifth refusal in a row.
`TestOneSpoiledCopyOfTheHandoffHeaderIsNotKeptForGood` shows the first; no test shows the doubt alone. A client that always refuses now makes the feed change its endpoint every 15 s or so.
