# G88. A signer that restarted at a failover left its standby with no lease

Seen once in [an internal review](internal-review-25.md).

**How it showed.** The chain needed the key, and its standby said `no_lease` for good, though it shared the holder's signer.

**Cause.** The question whether the signer has the holder's vote is not retried, and a broken connection counted as "no". The request for a warrant is retried, and then replaced that vote, which was the only evidence.

**Fix.** After a broken connection the signer is asked for its key, and then the question again. While it does not answer, nothing else is asked of it. One that answers and hangs up twice counts as separate, as before.

**What failed.** That stopped every failover with tmkms. The key is now asked for first: see [G92](bug-G92-a-signer-that-hangs-up.md).

**Test.** `TestAStandbyTakesOverThoughItsSignerWasAwayWhenAskedWhoseItIs`.
