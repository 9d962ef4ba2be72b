# G86. A stall does not end if only the machine's memory knows of a needed precommit

Found with [the model](signing-model.md), while mending what the second internal test of the fixes to signing, 9 January, had shown.

**How it shows.** A validator that the chain needs precommits, and its disk is rolled back before that reaches anyone. The round never ends.

**Cause.** It is the price of [G81](bug-G81-signed-again-at-the-memo.md): the key used to sign there a second time. The memo has the position, and not the vote, as a remote signer has in [G62](bug-G62-a-signer-that-is-ahead.md).

**Fix.** The memo holds the last prevote and precommit themselves, with any extension. A home that lacks them verifies them, takes the lock, saves them to outlast a reboot, and sends them again. Nothing new is signed, so the memo is still [no permission](bug-G80-a-stale-memo.md).

**Cost.** The memo is larger by two votes.

**Test.** `TestAStallEndsThoughOnlyAMemoKnowsOfANeededPrecommit` was marked.
