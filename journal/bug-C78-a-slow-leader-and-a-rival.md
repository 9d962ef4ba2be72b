# C78. Rival couriers can both pay for one message (open in part)

**Found by** a run of `TestWithNoRelayerCouriersSettleEverythingAndPayForItOnce` on a crowded machine, 9 January 2027.

**How it shows.** Three couriers paid for 64 messages, where there were 63. With 30 copies of the test at once on 16 busy cores, that happened in 10 runs of 60, and in 3 of 60 at 29351465. It was never more than one message.

**Cause,** by one log and by reading. The courier that wins a lane's claim then sends the rest. If it takes longer over that than a rival's patience, the rival claims the next message. A mempool refuses only a transaction that is wholly redundant, so if that claim comes just before the batch, both are paid for.
The fixes of C67 and C69 add a query to each transaction, which may be why it is more frequent.

**The rest of the cause.** A loser did not always wait that patience. Once the messages were old enough to count as overlooked, it claimed the next in the very block in which the winner began its batch.

**Fix.** Whoever loses a claim sends nothing on that lane for a patience, unless the next packet would expire meanwhile. Standing back after any message that another had settled was the first idea. By reading, a busy relayer could then have kept a courier from the one packet that it had missed.

**Test.** `TestWhoeverLosesAClaimLeavesTheRestToTheWinnerForAPatience` failed before. The test that showed it is unchanged.

**Cost.** If the winner was a relayer that then stops, the rest waits 5 to 8 s longer.

**Still open.** With five copies on two cores, the test failed in 2 runs of 30 before, and in 1 of 30 after, so no gain has been shown there. In that run the batch came 2.3 s after the claim, and the test sets a patience of 1 s.
A winner that is silent for a whole patience is still taken over from, and both can then pay for one message. Couriers share nothing, so a slow one looks like a dead one, whose work must be taken over.
No IBC transaction fails for being partly redundant. `TestAMessageThatARivalTakesFromASlowCourierIsPaidForOnce` is marked.
