package comet

// SteadyBlockSync has nothing to mend before CometBFT 0.40.
func SteadyBlockSync(*BlockSyncReactor) error { return nil }
