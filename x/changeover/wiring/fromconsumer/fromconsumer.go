// Package fromconsumer lets a chain that is a consumer of Interchain Security leave its provider. See docs/guides/from-a-consumer.md.
//
// The chain keeps ICS's own consumer module, with its channel, reports and rewards, and only its validator set is taken over.
// Nothing of ICS is imported, so a fork of that module will do. Nothing is asked of the provider, which may be gone.
package fromconsumer

import (
	"cmp"
	"slices"
	"time"

	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	evidencetypes "cosmossdk.io/x/evidence/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// ICS's names.
const (
	moduleName      = "ccvconsumer"
	port            = "consumer"
	localAccount    = "cons_redistribute"
	providerAccount = "cons_to_send_to_provider"
)

// Keeper is ICS's consumer keeper.
type Keeper interface {
	IsPreCCV(ctx sdk.Context) bool
	MustGetCurrentValidatorsAsABCIUpdates(ctx sdk.Context) []abci.ValidatorUpdate
	GetUnbondingPeriod(ctx sdk.Context) time.Duration

	AllowedRewardDenoms(ctx sdk.Context) []string
	GetBlocksPerDistributionTransmission(ctx sdk.Context) int64
	SendRewardsToProvider(ctx sdk.Context) error

	SendPackets(ctx sdk.Context)
	PacketSendingPermitted(ctx sdk.Context) bool
	GetProviderChannel(ctx sdk.Context) (string, bool)
	IsChannelClosed(ctx sdk.Context, channelID string) bool
	ChanCloseInit(ctx sdk.Context, portID, channelID string) error
}

// Config makes the consumer the incumbent. The fees that no signer is paid go where the consumer's own share does, unless there is another Treasury.
//
// The application's slashing and evidence modules stay with the consumer. If it has democracy staking,
// that gets keepers of its own on the same stores, since theirs would punish nobody here.
func Config(cfg wiring.Config, keeper Keeper) wiring.Config {
	c := consumer{keeper, cfg.Bank}
	cfg.Treasury = cmp.Or(cfg.Treasury, localAccount)
	cfg.Incumbent = &wiring.ModuleSource{
		Name: moduleName, Current: c.current, Liability: c.liability, Retire: c.retire,
		Voters: []string{slashingtypes.ModuleName, evidencetypes.ModuleName},
	}
	if cfg.Staking != nil && cfg.Accounts != nil { // Install refuses the lack of those
		slashing := slashingkeeper.NewKeeper(cfg.Codec, cfg.Amino, runtime.NewKVStoreService(cfg.Keys[slashingtypes.StoreKey]), cfg.Staking, cfg.Staking.GetAuthority())
		cfg.Slashing, cfg.Evidence = &slashing, evidencekeeper.NewKeeper(cfg.Codec, runtime.NewKVStoreService(cfg.Keys[evidencetypes.StoreKey]),
			cfg.Staking, slashing, cfg.Accounts.AddressCodec(), runtime.ProvideCometInfoService())
	}
	return cfg
}

type consumer struct {
	Keeper
	bank bankkeeper.Keeper
}

func (c consumer) current(ctx sdk.Context) ([]abci.ValidatorUpdate, error) {
	if c.IsPreCCV(ctx) {
		return nil, types.ErrNoSetYet.Wrap("the chain is still becoming a consumer: adopt x/changeover in a later upgrade")
	}
	return c.MustGetCurrentValidatorsAsABCIUpdates(ctx), nil
}

func (c consumer) liability(ctx sdk.Context) (time.Duration, error) {
	return c.GetUnbondingPeriod(ctx), nil
}

// retire goes by the consumer's usual interval, for good, so a payment that comes back is sent again.
// It does not wait for the last one to arrive: a provider pays rewards out until it deletes the consumer, an unbonding period later.
//
// The channel's record stays, since ICS's ante handler would refuse users' transactions without it.
func (c consumer) retire(ctx sdk.Context) error {
	if ctx.BlockHeight()%max(c.GetBlocksPerDistributionTransmission(ctx), 1) != 0 {
		return nil
	}
	channel, established := c.GetProviderChannel(ctx)
	open := established && !c.IsChannelClosed(ctx, channel)
	if open && c.PacketSendingPermitted(ctx) {
		if c.SendPackets(ctx); !c.PacketSendingPermitted(ctx) { // this turn is that report's, or a payment that fails would undo it
			return nil
		}
	}
	owed := func(denom string) bool {
		return c.bank.GetBalance(ctx, authtypes.NewModuleAddress(providerAccount), denom).IsPositive()
	}
	if slices.ContainsFunc(c.AllowedRewardDenoms(ctx), owed) {
		if err := c.SendRewardsToProvider(ctx); err != nil {
			return err
		}
	}
	if !open || !c.PacketSendingPermitted(ctx) { // a report is yet to be answered
		return nil
	}
	return c.ChanCloseInit(ctx, port, channel)
}
