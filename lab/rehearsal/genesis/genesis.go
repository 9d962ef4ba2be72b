// Package genesis writes the genesis files of a rehearsal's chains.
//
// Each starts from its application's own default, so that nothing here needs
// to know every module of a chain that we don't control.
package genesis

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

const (
	// StockBlockTime is the pace of the hub and the linked chains.
	StockBlockTime = time.Second
	year           = 365 * 24 * time.Hour
)

// Builder makes the genesis files of one rehearsal.
type Builder struct {
	Scenario scenario.Scenario
	Layout   *layout.Layout
	Time     time.Time
}

// Population is the users and payment records that the chain starts with.
func Population(s scenario.Scenario) population.Population {
	people := population.New(uint64(s.Seed), uint64(s.Chain.Accounts)+s.Load.FixedWallets()+uint64(s.Load.Overload.Wallets), uint64(s.Chain.StateBytes))
	if s.Daemon != nil {
		people.Records = 0
	}
	return people
}

// UnbondingTime is every chain's. A light client must trust for less than that.
func UnbondingTime(s scenario.Scenario) time.Duration {
	return max(21*24*time.Hour, s.Links.TrustingPeriod/2*3)
}

// ChainDefaults is the default app_state of the chain that changes hands. A stand-in for larkspurd that has no init, or no place for the population, gets Larkspur's.
func ChainDefaults(ctx context.Context, s scenario.Scenario, binary string) ([]byte, error) {
	if s.Daemon != nil {
		return s.Daemon.AppState, nil
	}
	defaults, err := Defaults(ctx, binary)
	_, unpopulated := edit(defaults, settings{population.GenesisKey: Population(s)})
	if s.Chain.App == scenario.Larkspur && unpopulated != nil && (err == nil || strings.Contains(err.Error(), `unknown command "init"`)) {
		return json.Marshal(larkspur.DefaultGenesis())
	}
	return defaults, err
}

// Chain is the genesis of the chain that changes hands, given its application's default app_state.
func (b Builder) Chain(defaults []byte) ([]byte, error) {
	if b.Scenario.Daemon != nil {
		return b.daemonsChain(b.Scenario.Daemon, defaults)
	}
	own := settings{population.GenesisKey: Population(b.Scenario)}
	if b.Scenario.Chain.App == scenario.Wasm {
		own["feemarket.ceiling"] = fmt.Sprint(layout.UsualPrice) // which every wallet offers
	}
	return b.build(b.Layout.Chain, defaults, b.inflation(), b.rules(b.Layout.Chain).ofGovernance(), own)
}

// Hub is the hub's genesis, given its application's default app_state.
func (b Builder) Hub(defaults []byte) ([]byte, error) {
	churning := settings{"staking.params.max_entries": 1_000_000} // churn unbonds far more often than people do
	if b.Scenario.HubApp() != scenario.ICSProvider {
		defaults = bytes.ReplaceAll(defaults, []byte(layout.ChainDenom), []byte(layout.HubDenom)) // if they are Larkspur's
		return b.build(b.Layout.Hub, defaults, churning, b.rules(b.Layout.Hub).ofGovernance())
	}
	return b.build(b.Layout.Hub, defaults, churning, settings{
		"provider.params.blocks_per_epoch":                  fmt.Sprint(b.Scenario.Hub.Epoch),
		"provider.params.max_provider_consensus_validators": fmt.Sprint(max(180, b.Scenario.Hub.Validators)),
		// The default would pay no validator for the first two minutes.
		"provider.params.number_of_epochs_to_start_receiving_rewards": "1",
	})
}

// Link is a linked chain's genesis, given its application's default app_state.
func (b Builder) Link(link int, defaults []byte) ([]byte, error) {
	return b.build(b.Layout.Links[link], defaults)
}

func (b Builder) build(chain layout.Chain, defaults []byte, own ...settings) ([]byte, error) {
	founding, err := b.Founding(chain)
	if err != nil {
		return nil, err
	}
	people, err := founding.accountsAndStake(0)
	if err != nil {
		return nil, err
	}
	// Only the chain that changes hands may inflate.
	appState, err := edit(inDenom(defaults, chain.Denom), append([]settings{people, founding.Rules.ofStaking(), inflation(0)}, own...)...)
	if err != nil {
		return nil, fmt.Errorf("genesis of %s: %w", chain.ID, err)
	}
	return json.MarshalIndent(b.file(chain, appState, founding.Rules.Apply(*cmttypes.DefaultConsensusParams())), "", " ")
}

func (b Builder) file(chain layout.Chain, appState []byte, params cmttypes.ConsensusParams) *genutiltypes.AppGenesis {
	return &genutiltypes.AppGenesis{
		GenesisTime:   b.Time.UTC(),
		ChainID:       chain.ID,
		InitialHeight: chain.FirstHeight,
		AppState:      appState,
		Consensus:     &genutiltypes.ConsensusGenesis{Params: &params},
	}
}

func (r Rules) ofStaking() settings {
	return settings{
		"staking.params.unbonding_time":         seconds(r.UnbondingTime),
		"staking.params.max_validators":         r.MaxValidators,
		"slashing.params.signed_blocks_window":  fmt.Sprint(r.SignedBlocksWindow),
		"slashing.params.min_signed_per_window": r.MinSignedPerWindow,
	}
}

func (r Rules) ofGovernance() settings {
	return settings{
		"gov.params.voting_period":           seconds(r.VotingPeriod),
		"gov.params.expedited_voting_period": seconds(r.VotingPeriod / 2),
		"gov.params.min_deposit":             sdk.NewCoins(r.Deposit),
		"gov.params.expedited_min_deposit":   sdk.NewCoins(r.Deposit.Add(r.Deposit)),
	}
}

func inflation(percent float64) settings {
	rate := fmt.Sprintf("%.10f", percent/100)
	return settings{"mint.minter.inflation": rate, "mint.params.inflation_min": rate, "mint.params.inflation_max": rate}
}

// inflation is that of the chain that changes hands.
func (b Builder) inflation() settings {
	own := inflation(b.Scenario.Chain.Inflation)
	own["mint.params.blocks_per_year"] = fmt.Sprint(max(1, int64(year/b.Scenario.Chain.BlockTime)))
	return own
}

// seconds spells a duration as protobuf's JSON does.
func seconds(d time.Duration) string {
	return fmt.Sprintf("%d.%09ds", d/time.Second, d%time.Second)
}
