// Package payroll pays and punishes validators that have no stake on the chain, and records what they earn.
//
// A source gets the chain's one [Payroll] from wiring.Changeover.Payroll. It calls PayLastCommit from its HandleLastCommit,
// and PayBonus from its own, and leaves the convicted out of its Offer. The module convicts every offender, whatever its source does.
package payroll

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// Bank is what the payroll needs of x/bank.
type Bank interface {
	BlockedAddr(address sdk.AccAddress) bool
	GetAllBalances(ctx context.Context, address sdk.AccAddress) sdk.Coins
	SendCoins(ctx context.Context, from, to sdk.AccAddress, amount sdk.Coins) error
}

// Config is what the payroll needs from its application.
type Config struct {
	Codec codec.BinaryCodec
	// Store is x/changeover's.
	Store store.KVStoreService
	Bank  Bank
	// Evidence, if the chain has that module, knows the offences that were punished by stake, and is told of the others.
	Evidence *evidencekeeper.Keeper
	// PayRest disposes of the fees that the signers do not get. If it is nil, they stay with the fee collector.
	PayRest func(ctx sdk.Context) error
	// PayFromPool pays out of the community pool. If it is nil, there is no bonus.
	PayFromPool func(ctx context.Context, amount sdk.Coins, payee sdk.AccAddress) error
}

// Payroll is shared by all sources, so a key that one has convicted is barred by each.
type Payroll struct {
	cfg Config

	convicted collections.KeySet[[]byte]
	earnings  collections.Map[[]byte, types.Earnings]
	roll      collections.Item[types.Roll]
	accrual   collections.Item[types.Accrual]
}

// New is for package wiring.
func New(cfg Config) *Payroll {
	schema := collections.NewSchemaBuilder(cfg.Store)
	return &Payroll{
		cfg:       cfg,
		convicted: collections.NewKeySet(schema, collections.NewPrefix(40), "convicted", collections.BytesKey),
		earnings:  collections.NewMap(schema, collections.NewPrefix(41), "earnings", collections.BytesKey, codec.CollValue[types.Earnings](cfg.Codec)),
		roll:      collections.NewItem(schema, collections.NewPrefix(42), "roll", codec.CollValue[types.Roll](cfg.Codec)),
		accrual:   collections.NewItem(schema, collections.NewPrefix(43), "accrual", codec.CollValue[types.Accrual](cfg.Codec)),
	}
}

// Export is for x/changeover's genesis.
func (p *Payroll) Export(ctx sdk.Context) (state types.PayrollState, err error) {
	if state.Roll, state.Accrual, err = p.accrued(ctx); err != nil {
		return state, err
	}
	if state.Earnings, err = stored.Values(ctx, p.earnings); err != nil {
		return state, err
	}
	err = p.convicted.Walk(ctx, nil, func(address []byte) (stop bool, _ error) {
		state.Convicted = append(state.Convicted, address)
		return false, nil
	})
	return state, err
}

// Import is the inverse of [Payroll.Export].
func (p *Payroll) Import(ctx sdk.Context, state types.PayrollState) (err error) {
	for _, address := range state.Convicted {
		err = errors.Join(err, p.convicted.Set(ctx, address))
	}
	for _, earnings := range state.Earnings {
		err = errors.Join(err, p.earnings.Set(ctx, earnings.Address, earnings))
	}
	if len(state.Roll.Earners) == 0 {
		return err
	}
	return errors.Join(err, p.roll.Set(ctx, state.Roll), p.accrual.Set(ctx, state.Accrual))
}
