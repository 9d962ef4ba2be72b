# F31. A standard node said yes to a transaction that fast validators never took

Found by an internal tester of the mempools.

**How it showed.** Three fast validators had blocks of 200,000 bytes. A standard node said yes to a valid transaction of 180 KB. The validators refused it, so neither it nor its account's next was saved, and a replacement got code 32.
By reading, one with a padded envelope went the same way.

**Cause.** The kinds admitted by different rules. The fast pool kept an eighth of a block back, and has refused padding since [F14](bug-F14-padding.md).

**Fix.** The eighth is gone: the pool's bound is CometBFT's, to the byte. A standard node refuses a padded envelope from a client, with an error and no code. It still takes one from a peer, which may have said yes.

**Tests.** `TestAPeersTransactionThatFillsABlockIsTakenAndProposed` and `TestAStandardNodeGivesNoYesToAPaddedEnvelope` failed before. The case itself now passes.
`TestAPaymentGetsNoCodeBecauseOfItsCopy` now gives its copy to a stock node, since a standard one no longer takes it.

**Cost.** Room that an application takes in every block for its own data is not allowed for at all. What cannot fit beside it waits, and holds up its own account.

**Limits.** A stock node still says yes to a padded envelope, which only validators that are not fast will propose.
