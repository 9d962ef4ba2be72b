# G22. A key that forgot, voted and left could be missed in the count of a third

[G2](bug-G2-forgetting-forgotten.md)'s count went by each validator's latest call. A validator that was wiped later missed the first if that had called again while it synced, if its call was over ten minutes old,
or if the second did not yet know it as a validator. It then signed, though a third had forgotten, and the first one's votes remained. That could fork a chain. It was shown on the guard's policy, and no fork was run.

The first mend kept the word `forgot` apart, in memory. An internal review of it found four more ways to miss it:

- Every node that had heard it restarted.
- It was passed on only to a new peer or to one that asked, so it did not cross two sentries that were already connected.
- A recording of a call from before the loss took it back. So did the first call of the same key after a second wipe.
- A key was cleared by others' votes alone, though nobody had heard its word.

**The fix.** Validators save the words in `signing_lock.json`, and then sign a digest of whose they have. A key that forgot is cleared only when more than two-thirds, itself included, sign the digest of just the words that it has.
Every node passes them on for as long as the height is undecided. Only a fresh call from a key that has finished listening takes one back.

**Why that is enough.** The quorums of two such keys share over a third of the power. If one validator of those still has its notes, the later key has the earlier one's word, or the digests would differ.
One that has lost them, with both its folders, has forgotten too, and says so: only a validator that has signed lately gives a digest, so peers can show it a signature. If all have, the later key counts a third.

A simpler rule would count every absent validator as having forgotten. Then one wiped validator of four, with another away, would always stall, which promise 4.7 forbids.

The tests are in `signer/forgetful_test.go`. The one of hearers that restart had given its hearer no disk, and now gives it one. Each new test was seen to fail with its part of the fix taken out.

**The digest is signed apart from its call.** At first it was not, so a node of 0.1.0 took the call for a forgery, and one validator that said `forgot` could part the upgraded nodes from the rest
(`TestAnOlderNodeDoesNotTakeACallWithADigestForAForgery`). Anyone can now strip a call of it, so the whole call replaces a stripped one, and the last digest is kept (`TestAStrangerThatStripsCallsOfTheirDigestsHoldsNoKeyBack`).
A digest must be hexadecimal, or a full bulletin of them could outgrow its limit (`TestTheLargestBulletinFitsAndSurvivesTheWire`).

**Cost.** Two synced files on each validator for each word. A new field in calls, which a node of 0.1.0 neither gives nor passes on.
A key that may have lost a lock cannot end a stall [behind stock sentries](bug-K8-stock-sentries.md), or where its quorum needs a validator that makes no calls.
