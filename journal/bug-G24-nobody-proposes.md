# G24. After an override of a whole set, nobody proposed

An internal review found it at 156772d. It broke 4.7, and what the signing guard's page says of the override.

Two validators, which were the whole set, were stopped with SIGTERM, and started from copies of their homes. Each said `a_third_forgot`, as it should, and took the override.
Both then voted for nothing in round after round, and every proposal was refused with `this key may already have signed here`. A restart and a second override changed nothing. A chain of one validator did the same.

**Cause.** `policy.permit` refused a proposal at the height at which the key had forgotten, also after an override. If every running validator has forgotten, that height had no proposer.

**Fix.** An overridden key may propose. It may then repeat a proposal that nobody reported, which is within the risk that the override warns of. It may give a grant too, so a key now saves that it forgot before it gives one.
`TestAChainWhoseEveryValidatorForgotResumesOnAnOverride` made no block without the fix, and passes.
