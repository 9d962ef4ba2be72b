# B148. The view gave false tokens, jailing and pay for a validator that leaves

Found by an internal review of 0.4.0 (links/6), 10 January 2027.

**How it showed.** Under staking, a validator had no tokens in its last two blocks, and was not jailed once it had been removed on its notice. A listed member's commission fell to nothing when it left.

**Cause.** The view took the tokens of any staked validator that votes and is not in the active set, which is right only under another source. It looked at who is shed only for made-up validators. And the module gave pay only for those in the active set.

**Fix.** Under staking, tokens are left alone, and a shed validator is jailed once it has stopped voting. `FormerSigners` gives each former key's pay, which the view adds up for its holder.

**Weighed.** `FormerSigner` is stored and exported, so the pay goes beside it in the answer, and no state changes.

**Tests.** `TestAStakedValidatorThatIsShedKeepsItsTokensAndIsJailed` and `TestAMemberThatIsDroppedKeepsWhatAllItsKeysWerePaid`.

**Cost.** The query reads one more record for each former signer.
