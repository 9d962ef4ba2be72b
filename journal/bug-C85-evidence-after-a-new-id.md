# C85. After a new chain id, evidence was dropped in silence

Read as a lead by the internal test of hubs, January 2027, and reproduced on 9 January.

**Cause.** A consumer whose chain id was not the chain's was taken for another provider's. But a provider keeps the id under which its consumer was launched.

**Fix.** If that consumer's client is a named one, the courier keeps the charge and shows `refused`, with the reason. It can do no more: the provider verifies votes under the id that it has.

**Test.** `TestEvidenceThatTheProviderCannotVerifyAfterANewChainIDIsARisk` failed before.
