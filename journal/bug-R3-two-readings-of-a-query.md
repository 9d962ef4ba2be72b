# R3. With two conditions on the height, a joiner's search was silently partial

**Found by** the internal test of answers, January 2027 (answers/6).

**How it showed.** `... AND tx.height=H AND tx.height<=H+1` gave 1 payment on a joiner, and 4 on an unmodified node, with no error.

**Cause.** A query was read in three ways. The index read it as CometBFT does, where a range overrules a height and a later bound an earlier one. The check of wholeness intersected the conditions, and so judged fewer blocks than were searched.
The archive matched events as the event bus does, and found packets for `send_packet EXISTS`, where an unmodified node finds none.

**Fix.** The route reads the query once, into a `txindex.Plan`. The gate, the index and the archive all take their heights and their matching from that. The other two readers are deleted.

Two queries that counted as naming one occurrence did not. Several relayers can update a client to one height, so that is no longer such a query. And `tx.signature='A'` also matches every signature that begins with `A/`.

**Tests.** `TestAJoinersSearchEqualsAnOldNodesOrFails` has both forms, and failed before the fix. `TestASearchIsJudgedByTheHeightsThatItReads` and `TestOnlyAQueryThatCannotMatchTwiceNamesOne` hold the rules.
`TestEveryAnswerIsAnUnmodifiedNodesOrATrueRefusal` puts seeded questions to an unmodified node and to five of ours, on a moving chain and in a stall.

**Cost.** On a joiner, Hermes's search for a client's update now fails. It asks that to detect misbehaviour, which it cannot do on ibc-go v10 anyway.
