// Package genesis writes the genesis files of a rehearsal's chains.
//
// Each starts from its application's own default, so that nothing here needs
// to know every module of a chain that we don't control.
package genesis

import (
	"encoding/json"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

const (
	// StockBlockTime is the pace of the hub and the linked chains.
	StockBlockTime = time.Second
	// downtime is how long a validator may be silent before it is punished.
	downtime = 10 * time.Minute
	year     = 365 * 24 * time.Hour
)

// Builder makes the genesis files of one rehearsal.
type Builder struct {
	Scenario scenario.Scenario
	Layout   *layout.Layout
	Time     time.Time
}

// Population is the users and payment records that the chain starts with.
func Population(s scenario.Scenario) population.Population {
	return population.New(uint64(s.Seed), uint64(s.Chain.Accounts)+s.Load.FixedWallets(), uint64(s.Chain.StateBytes))
}

// UnbondingTime is every chain's. A light client must trust for less than that.
func UnbondingTime(s scenario.Scenario) time.Duration {
	return max(21*24*time.Hour, s.Links.TrustingPeriod/2*3)
}

// Chain is the genesis of the chain that changes hands.
func (b Builder) Chain() ([]byte, error) {
	defaults, err := json.Marshal(larkspur.DefaultGenesis())
	if err != nil {
		return nil, err
	}
	blockTime := b.Scenario.Chain.BlockTime
	inflation := fmt.Sprintf("%.10f", b.Scenario.Chain.Inflation/100)
	return b.build(b.Layout.Chain, defaults, blockTime, b.Scenario.Chain.KeepBlocks, settings{
		"mint.minter.inflation":       inflation,
		"mint.params.inflation_min":   inflation,
		"mint.params.inflation_max":   inflation,
		"mint.params.blocks_per_year": fmt.Sprint(max(1, int64(year/blockTime))),
		population.GenesisKey:         Population(b.Scenario),
		// The holder votes in the transaction that proposes, so the next block can decide.
		"gov.params.voting_period":           seconds(blockTime / 4),
		"gov.params.expedited_voting_period": seconds(blockTime / 8),
	})
}

// Hub is the hub's genesis, given its application's default app_state.
func (b Builder) Hub(defaults []byte) ([]byte, error) {
	return b.build(b.Layout.Hub, defaults, StockBlockTime, 0, settings{
		"provider.params.blocks_per_epoch":                  fmt.Sprint(b.Scenario.Hub.Epoch),
		"provider.params.max_provider_consensus_validators": fmt.Sprint(max(180, b.Scenario.Hub.Validators)),
		"staking.params.max_entries":                        1_000_000, // churn unbonds far more often than people do
		// The default would pay no validator for the first two minutes.
		"provider.params.number_of_epochs_to_start_receiving_rewards": "1",
	})
}

// Link is a linked chain's genesis, given its application's default app_state.
func (b Builder) Link(link int, defaults []byte) ([]byte, error) {
	return b.build(b.Layout.Links[link], defaults, StockBlockTime, 0, nil)
}

func (b Builder) build(chain layout.Chain, defaults []byte, blockTime time.Duration, keepBlocks int64, own settings) ([]byte, error) {
	people, err := b.accountsAndStake(chain)
	if err != nil {
		return nil, err
	}
	appState, err := edit(defaults, chain.Denom, people, b.params(chain, blockTime), own)
	if err != nil {
		return nil, fmt.Errorf("genesis of %s: %w", chain.ID, err)
	}

	params := cmttypes.DefaultConsensusParams()
	params.Evidence.MaxAgeDuration = UnbondingTime(b.Scenario)
	if keepBlocks > 0 {
		params.Evidence.MaxAgeNumBlocks = keepBlocks // the SDK prunes nothing younger
	}
	return json.MarshalIndent(&genutiltypes.AppGenesis{
		GenesisTime:   b.Time.UTC(),
		ChainID:       chain.ID,
		InitialHeight: 1,
		AppState:      appState,
		Consensus:     &genutiltypes.ConsensusGenesis{Params: params},
	}, "", " ")
}

// params are those that every chain has in common.
func (b Builder) params(chain layout.Chain, blockTime time.Duration) settings {
	return settings{
		"staking.params.unbonding_time": seconds(UnbondingTime(b.Scenario)),
		"staking.params.max_validators": max(100, 2*len(chain.Nodes)),
		// A validator is punished for missing more than nine-tenths of the window.
		"slashing.params.signed_blocks_window":  fmt.Sprint(int64(downtime/blockTime)*10/9 + 1),
		"slashing.params.min_signed_per_window": "0.1",
		// Only the chain that changes hands may inflate.
		"mint.minter.inflation":     "0",
		"mint.params.inflation_min": "0",
		"mint.params.inflation_max": "0",
	}
}

// seconds spells a duration as protobuf's JSON does.
func seconds(d time.Duration) string {
	return fmt.Sprintf("%d.%09ds", d/time.Second, d%time.Second)
}
