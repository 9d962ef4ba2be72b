package ownstake

import (
	"context"

	"cosmossdk.io/x/evidence"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	"github.com/cosmos/cosmos-sdk/x/slashing"
)

// These three stock modules take every signer to be in staking, and fail the
// block on one that is not. A chain registers them in these wrappers, which
// leave the start of each block to [Source] and change nothing else.
type (
	// DistributionModule wraps x/distribution.
	DistributionModule struct{ distribution.AppModule }
	// SlashingModule wraps x/slashing.
	SlashingModule struct{ slashing.AppModule }
	// EvidenceModule wraps x/evidence.
	EvidenceModule struct{ evidence.AppModule }
)

// BeginBlock is left to [Source.Reckon].
func (DistributionModule) BeginBlock(context.Context) error { return nil }

// BeginBlock is left to [Source.Reckon].
func (SlashingModule) BeginBlock(context.Context) error { return nil }

// BeginBlock is left to [Source.Judge].
func (EvidenceModule) BeginBlock(context.Context) error { return nil }
