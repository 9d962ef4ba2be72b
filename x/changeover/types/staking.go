package types

// Validate has nothing to check: a chain has one staking module.
func (*StakingTerms) Validate() error { return nil }
