# G24. After an override of a whole set, nobody proposes

**Open.** An internal review found it at 156772d. It breaks 4.7, and what the signing guard's page says of the override.

Two validators, which were the whole set, were stopped with SIGTERM, and started from copies of their homes. Each said `a_third_forgot`, as it should, and took the override.
Both then voted for nothing in round after round, and every proposal was refused with `this key may already have signed here`. A restart and a second override changed nothing. A chain of one validator did the same.

**Cause.** `policy.permit` refuses a proposal at the height at which the key has forgotten, also after an override. If every running validator has forgotten, that height has no proposer.
