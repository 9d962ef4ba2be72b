# V69. Payments with code 0 waited for good behind an unmodified sentry

Found by the internal test of the record, 9 January 2027 (record2/1).

**How it showed.** The validators crashed, and 4,300 payments got code 0 meanwhile. Ninety seconds after blocks came again, 2,328 still waited at the sentry and the holders, and the validators' pools were all but empty.

**Cause.** A node that was behind kept only each peer's last 4,096 transactions, counting on a second offer. An unmodified peer sends each once on a connection, and its cache ignores the holders' offers. A full inbox or mempool had the same effect.

**Fix.** Nothing of such a peer's is dropped for its age. If any of a configured one's found no room, either mempool hangs up on it once 10 s have passed with no more and it has room. The next connection brings them all again.

**Test.** `TestANodeThatIsBehindKeepsWhatAStockPeerWillNeverSendAgain` and `TestAStockPeerIsMadeToSendAgainWhatFoundNoRoom` failed before. Since [V55](bug-V55-code-0-below-the-validators-price.md) the script gets no code 0 in its stall, so the runs are of a copy that first sends ten payments.

**Cost.** After an overload, that connection is down for about a second. A node that was long behind reads up to 16 MB of stale transactions from each such peer.

**What failed.** The first fix hung up only on configured peers. Behind one that had merely dialled a validator, 20 of 120 payments still waited, in an internal test of these fixes, 9 January 2027 (custody2/5). Such a peer is now hung up on too.

**Not covered.** A peer that the node has dialled and does not list is not hung up on, since nobody would redial. Nor is any after an operator's flush.
