# G86. A stall does not end if only the machine's memory knows of a needed precommit

Found with [the model](signing-model.md), while mending what the second internal test of the fixes to signing, 9 January, had shown. It is open.

**How it shows.** A validator that the chain needs precommits, and its disk is rolled back before that reaches anyone. The round never ends.

**Cause.** It is the price of [G81](bug-G81-signed-again-at-the-memo.md): the key used to sign there a second time. The memo has the position, and not the vote, as a remote signer has in [G62](bug-G62-a-signer-that-is-ahead.md).

**No fix was built.** The memo could hold the last votes themselves, to be sent again. Until then, the ways out are to bring back more power, or to delete `data/signing_presence.json` and risk a double-sign.

**Test.** `TestAStallEndsThoughOnlyAMemoKnowsOfANeededPrecommit` is marked.
