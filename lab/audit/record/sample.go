package record

import sdk "github.com/cosmos/cosmos-sdk/types"

// A Sample is a part of the state that the chain starts with, from which the audit works out what that part must end as.
type Sample struct {
	Accounts []SampledAccount `json:"accounts"`
	Records  []SampledRecord  `json:"records"`
	// AllRecords is how many the chain starts with.
	AllRecords uint64 `json:"all_records"`
}

// A SampledAccount has signed nothing at first, and need not exist.
type SampledAccount struct {
	Name    string    `json:"name"` // as messages spell it
	Address []byte    `json:"address"`
	Coins   sdk.Coins `json:"coins"`
}

// A SampledRecord is one of Larkspur's records of payments.
type SampledRecord struct {
	ID   uint64 `json:"id"`
	Hash []byte `json:"hash"` // the SHA-256 of its stored value
}
