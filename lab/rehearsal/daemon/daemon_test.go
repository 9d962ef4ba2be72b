package daemon

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/fork"
	"example.org/changeover/lab/rehearsal/scenario"
)

// bare has x/changeover and governance, and nothing else that a scenario may ask for.
var bare = rehearsable.Description{Modules: map[string]uint64{"gov": 5}, Stores: []string{"bank", "changeover"}, Prefixes: rehearsable.Prefixes{Validator: "op"}}

func adapted(t *testing.T, text string) (scenario.Scenario, error) {
	t.Helper()
	s, err := scenario.Parse(text)
	require.NoError(t, err)
	s.Daemon = &scenario.Daemon{}
	err = adapt(&s, bare)
	return s, err
}

func TestTheDemoGivesWayToABareDaemonAndSaysHow(t *testing.T) {
	s, err := adapted(t, "")
	require.NoError(t, err)
	require.Equal(t, []scenario.Source{scenario.FromList}, s.Plan.Route)
	require.Equal(t, scenario.Standard, s.Chain.Node)
	require.True(t, s.Chain.Snapshots, "new nodes would have nothing to join from")
	require.Zero(t, s.Links.Chains+s.Couriers.Count+len(s.Relayers))
	for _, key := range []string{"plan.route", "chain.node", "chain.state", "no links"} {
		require.Contains(t, strings.Join(s.Daemon.Adapted, " "), key)
	}
}

func TestWhatAScenarioSetsOutToTestIsNeverDropped(t *testing.T) {
	for text, reason := range map[string]string{
		`plan.route = ["list", "hub"]`:                                "no provider source",
		`links.chains = 3`:                                            "no links",
		`links.v2 = 1`:                                                "no links",
		`relayers = [{ behind = 10 }]`:                                "no links",
		`chain.inflation = "5%"`:                                      "no x/mint",
		`chain.app = "wasm"`:                                          "example chain",
		`chain = { sentries = 1, stock_sentries = true }`:             "second build",
		`faults = [{ at = "start", do = "drop", who = "relayer:1" }]`: "no relayer",
	} {
		_, err := adapted(t, text)
		require.ErrorContains(t, err, reason, text)
	}
}

func TestDataFromBeforeAnUpgradeNeedsOnlyToBeOfThatChain(t *testing.T) {
	before := fork.State{Stores: []string{"bank", "upgrade"}, Operator: "op1x", PastUpgrades: []string{"v2"}}
	require.NoError(t, upgradable(before, bare, "changeover"))
	require.ErrorContains(t, upgradable(before, bare, "v2"), "has passed")
	require.ErrorContains(t, upgradable(fork.State{Stores: before.Stores, Operator: "cosmosvaloper1x"}, bare, "changeover"), "another chain's")
	require.ErrorContains(t, upgradable(fork.State{Operator: "op1x"}, bare, "changeover"), "no x/upgrade")
}

func TestDataOfAnotherVersionIsNamedAsSuch(t *testing.T) {
	same := fork.State{Stores: bare.Stores, Operator: "op1x", Modules: map[string]uint64{"gov": 5, "removed long ago": 1}}
	require.NoError(t, sameVersion(same, bare))
	for reason, change := range map[string]func(*fork.State){
		"before the chain adopted":           func(s *fork.State) { s.Stores = []string{"bank"} },
		"only the daemon has the store bank": func(s *fork.State) { s.Stores = []string{"changeover"} },
		"only the data has the store wasm":   func(s *fork.State) { s.Stores = []string{"bank", "changeover", "wasm"} },
		"version 4 in the data and 5":        func(s *fork.State) { s.Modules = map[string]uint64{"gov": 4} },
		"another chain's":                    func(s *fork.State) { s.Operator = "cosmosvaloper1x" },
		"chunked store":                      func(s *fork.State) { s.Chunked = true },
	} {
		other := same
		change(&other)
		require.ErrorContains(t, sameVersion(other, bare), reason)
	}
}

func TestAFeeDenominationIsReadFromWhatAChainSays(t *testing.T) {
	for text, denom := range map[string]string{
		"insufficient fees; got: 4000stake required: 1200ufee: insufficient fee": "ufee",
		"0.025ibc/27394FB0,1stake":                    "ibc/27394FB0",
		`{"params": {"fee_denom": "factory/a1/gas"}}`: "factory/a1/gas",
		`{"allowed_denoms":["uusdc"]}`:                "uusdc",
		"the fee denom must be uflix":                 "uflix",
	} {
		require.Equal(t, []string{"stake", denom}, withDenoms([]string{"stake"}, text), text)
	}
}

func TestTheLoadGivesWayToALimitOnGas(t *testing.T) {
	for blockGas, rate := range map[int64]float64{-1: 50, 40_000_000: 50, 10_000_000: 20, 250_000: 0.5} {
		s, err := scenario.Parse("chain.block_time = '1s'\nload = { rate = 50, cross_chain = 0.25 }")
		require.NoError(t, err)
		s.Daemon = &scenario.Daemon{PaymentGas: 100_000, Messages: []scenario.EncodedMessage{{Share: 0.5, Gas: 300_000}}}
		s.Daemon.Consensus.Block.MaxGas = blockGas
		fitRate(&s)
		require.Equal(t, rate, s.Load.Rate, blockGas)
		require.Equal(t, rate < 50, len(s.Daemon.Adapted) == 1)
	}
}

func TestTheReportSaysWhenNodesListPeersBesideTheirSeeds(t *testing.T) {
	for _, extensions := range [][]string{nil, {"wasm"}} {
		s, err := scenario.Parse("chain.seeds = 1")
		require.NoError(t, err)
		able := bare
		s.Daemon, able.Extensions = &scenario.Daemon{}, extensions
		require.NoError(t, adapt(&s, able))
		require.Equal(t, extensions != nil, strings.Contains(strings.Join(s.Daemon.Adapted, " "), "chain.seeds"))
	}
}
