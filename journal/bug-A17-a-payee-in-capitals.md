# A17. A payee in capitals passed the checks, and failed the plan

Found by an internal tester of the operator's tools. A listing named the fee collector in upper case, which is valid bech32. `propose plan` and `propose check` passed it, and the proposal failed after its vote.

The doctor compared payees as text. It now compares them in lower case: with module accounts, with each other, and with whoever bonded a listed key.

Two new cases of `TestEachRuleFindsItsOwnTroubleAndNoOther` failed before. The fix costs nothing.
