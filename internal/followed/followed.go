// Package followed reads a chain whose validators another follows, and makes the proofs that the follower takes.
// Each proof is checked against its header, so no endpoint is trusted.
package followed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/ibcclient"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// ErrNoValidator means that the provider has proven that it has no validator with an operator's address.
var ErrNoValidator = errors.New("no such validator")

// Prover makes proofs against one header of the provider, which the follower's client must be given first.
type Prover struct {
	Provider *ibcclient.Chain
	At       *cmttypes.LightBlock
	ClientID string
	Signer   string // an account of the follower
}

// Set proves the validators that the header names as the next, and the power of those that staking has bonded.
func (p Prover) Set(ctx context.Context) (*followtypes.MsgProveSet, error) {
	next, err := p.Provider.Validators(ctx, p.At.Height+1, p.At.NextValidatorsHash)
	if err != nil {
		return nil, err
	}
	staked, err := p.Provider.Prove(ctx, p.At, followtypes.ProviderStore, []byte(followtypes.StakedPowerKey))
	if err != nil {
		return nil, err
	}
	return &followtypes.MsgProveSet{
		Signer: p.Signer, ClientId: p.ClientID, Height: uint64(p.At.Height), Validators: followtypes.ProviderValidators(next), StakedPower: staked.Value, Proof: staked.Proof,
	}, nil
}

// Record proves an operator's validator, and its stake if it is bonded. As it is, the message opts out. Given a listing that the record [Names], it opts in.
func (p Prover) Record(ctx context.Context, operator string) (_ *followtypes.MsgProveOptIn, record followtypes.StakingRecord, _ error) {
	key, err := followtypes.RecordKey(operator)
	if err != nil {
		return nil, record, err
	}
	proven, err := p.Provider.Prove(ctx, p.At, followtypes.ProviderStore, key)
	if err != nil {
		return nil, record, err
	}
	if len(proven.Value) == 0 {
		return nil, record, fmt.Errorf("%s has %w: %s", p.Provider.ID(), ErrNoValidator, operator)
	}
	msg := &followtypes.MsgProveOptIn{Signer: p.Signer, ClientId: p.ClientID, Height: uint64(p.At.Height), Record: proven.Value, Proof: proven.Proof}
	if err := record.Unmarshal(proven.Value); err != nil || stakingtypes.BondStatus(record.Status) != stakingtypes.Bonded {
		return msg, record, err
	}
	key, _ = followtypes.StakeKey(operator) // which has been read above
	stake, err := p.Provider.Prove(ctx, p.At, followtypes.ProviderStore, key)
	if err != nil {
		return nil, record, err
	}
	msg.Stake, msg.StakeProof = stake.Value, stake.Proof
	return msg, record, nil
}

// Names reports whether a validator's details have a listing's tag.
func Names(record followtypes.StakingRecord, tag string) bool {
	return slices.Contains(types.TagsIn(record.Description.Details), tag)
}

// Bonded lists the provider's bonded validators, on an endpoint's word. It only says which are worth proving.
func Bonded(ctx context.Context, provider *ibcclient.Chain) ([]followtypes.StakingRecord, error) {
	answer, err := stakingtypes.NewQueryClient(provider).Validators(ctx,
		&stakingtypes.QueryValidatorsRequest{Status: stakingtypes.BondStatusBonded, Pagination: &query.PageRequest{Limit: followtypes.MaxMembers}})
	if err != nil {
		return nil, err
	}
	records := make([]followtypes.StakingRecord, min(len(answer.Validators), followtypes.MaxMembers))
	for i := range records {
		validator := answer.Validators[i]
		records[i].OperatorAddress, records[i].Description.Details = validator.OperatorAddress, validator.Description.Details
		records[i].Status, records[i].ConsensusPubkey.TypeUrl = int32(validator.Status), validator.ConsensusPubkey.GetTypeUrl()
		if err := records[i].ConsensusPubkey.Value.Unmarshal(validator.ConsensusPubkey.GetValue()); err != nil {
			return nil, fmt.Errorf("%s: the key of validator %d: %w", provider.ID(), i+1, err)
		}
	}
	return records, nil
}
