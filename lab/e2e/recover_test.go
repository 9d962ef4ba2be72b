//go:build e2e

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/module/listing"
	"example.org/changeover/operator/lostset/lostsettest"
	"example.org/changeover/x/changeover/types"
)

const exportedHeight = 100

var stalledAt = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func listedAs(name string) types.ListedValidator {
	key := ed25519.GenPrivKeyFromSecret([]byte(name)).PubKey()
	return types.ListedValidator{Name: name, Power: 10, PubKey: types.PublicKey{Ed25519: key.Bytes()}, Payee: sdk.AccAddress(key.Address()).String()}
}

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func listPlan(t testing.TB, names ...string) (types.Plan, []types.Validator) {
	list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 5}}
	for _, name := range names {
		list.Validators = append(list.Validators, listedAs(name))
	}
	plan, err := types.NewPlan(list, types.Rules{}.WithDefaults())
	require.NoError(t, err)
	return plan, types.ValidatorsOf(list.Set())
}

// exportOf is that of a chain on a list, with some change. The guides' tests have real ones, but cannot stall a chain in each of these states.
func exportOf(t testing.TB, names []string, change func(*types.GenesisState)) string {
	plan, set := listPlan(t, names...)
	plan.SignersVotes = "77"
	state := types.GenesisState{Version: types.ConsensusVersion, ActiveSet: types.ActiveSet{Validators: set}, Changeovers: []types.Changeover{
		{Id: 1, Plan: plan, Phase: types.PhaseSwitched, HandoffHeight: 50, HandoffHash: make([]byte, 32), SwitchTime: stalledAt},
	}}
	change(&state)
	sections := larkspur.DefaultGenesis()
	sections[types.ModuleName] = larkspur.Encoding().Codec.MustMarshalJSON(&state)
	appState, err := json.Marshal(sections)
	require.NoError(t, err)
	export := genutiltypes.NewAppGenesisWithVersion("larkspur-1", appState)
	export.InitialHeight, export.Consensus.Params = exportedHeight+1, cmttypes.DefaultConsensusParams()
	if set = state.ActiveSet.Outgoing; set == nil {
		set = state.ActiveSet.Validators
	}
	for _, v := range set {
		key, err := v.PubKey.Parse()
		require.NoError(t, err)
		export.Consensus.Validators = append(export.Consensus.Validators, cmttypes.GenesisValidator{Address: key.Address(), PubKey: key, Power: v.Power})
	}
	path := filepath.Join(t.TempDir(), "export.json")
	require.NoError(t, export.SaveAs(path))
	return path
}

// nodeOf is one of the chain that an export is of.
func nodeOf(t testing.TB, export string) lostsettest.Node {
	genesis, err := genutiltypes.AppGenesisFromFile(export)
	require.NoError(t, err)
	node := lostsettest.Node{Chain: genesis.ChainID, Height: exportedHeight, Time: stalledAt}
	for _, v := range genesis.Consensus.Validators {
		node.Next = append(node.Next, cmttypes.NewValidator(v.PubKey, v.Power))
	}
	return node
}

func runRecover(t testing.TB, export, node string, flags ...string) (file []byte, said string, _ error) {
	cmd := exec.CommandContext(t.Context(), filepath.Join(binDir, "changeover"), append([]string{
		"recover", export, "--daemon", filepath.Join(binDir, "larkspurd-stock"), "--chain-id", "larkspur-2", "--genesis-time", "2020-01-02T00:00:00Z", "--node", node,
	}, flags...)...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	file, err := cmd.Output()
	return file, complaints.String(), err
}

func readRecovered(t *testing.T, file []byte) (_ *genutiltypes.AppGenesis, state types.GenesisState) {
	genesis, err := genutiltypes.AppGenesisFromReader(bytes.NewReader(file))
	require.NoError(t, err)
	require.NoError(t, genesis.ValidateAndComplete())
	var sections map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(genesis.AppState, &sections))
	larkspur.Encoding().Codec.MustUnmarshalJSON(sections[types.ModuleName], &state)
	return genesis, state
}

func TestARecoveryLeavesNoWayBackForTheLost(t *testing.T) {
	t.Parallel()
	names := numbered("v", 4)
	next, nextSet := listPlan(t, numbered("next", 4)...)
	for name, c := range map[string]struct {
		keep   string
		change func(*types.GenesisState)
		phases []types.Phase
	}{
		"at rest": {"v0,v1", func(*types.GenesisState) {}, []types.Phase{types.PhaseSwitched}},
		"with a plan pending": {"v0,v1", func(g *types.GenesisState) {
			g.Changeovers = append(g.Changeovers, types.Changeover{Id: 2, Plan: next, Phase: types.PhaseArmed, HandoffHeight: exportedHeight + 4})
		}, []types.Phase{types.PhaseSwitched, types.PhaseCancelled}},
		"amid a swap": {"next0,next1", func(g *types.GenesisState) {
			next := next
			next.SignersVotes = "77"
			g.Changeovers = append(g.Changeovers, types.Changeover{Id: 2, Plan: next, Phase: types.PhaseCommitted, HandoffHeight: exportedHeight + 1})
			g.ActiveSet = types.ActiveSet{Validators: nextSet, Outgoing: g.ActiveSet.Validators}
		}, []types.Phase{types.PhaseSwitched, types.PhaseCancelled}},
		"in an overlap": {"v0,v1", func(g *types.GenesisState) {
			old := listedAs("old").PubKey
			g.Changeovers[0].Plan.Rules.Overlap = new(720 * time.Hour)
			g.Changeovers[0].Overlap = &types.Overlap{Seats: []types.OverlapSeat{{PubKey: old, Power: 5, HandoffHeight: 50}}}
			for i := range g.ActiveSet.Validators {
				g.ActiveSet.Validators[i].Power *= 1000
			}
			g.ActiveSet.Scale, g.ActiveSet.Validators = 1000, types.ValidatorsOf(types.SetOf(append(g.ActiveSet.Validators, types.Validator{PubKey: old, Power: 1})))
		}, []types.Phase{types.PhaseSwitched}},
	} {
		t.Run(name, func(t *testing.T) {
			export := exportOf(t, names, c.change)
			file, said, err := runRecover(t, export, nodeOf(t, export).Serve(t), "--keep", c.keep, "--old-chain-may-resume")
			require.NoError(t, err, said)
			genesis, state := readRecovered(t, file)
			require.Equal(t, []any{"larkspur-2", int64(exportedHeight + 1), stalledAt.Add(24 * time.Hour)}, []any{genesis.ChainID, genesis.InitialHeight, genesis.GenesisTime})

			want, set := listPlan(t, strings.Split(c.keep, ",")...)
			require.Equal(t, set, state.ActiveSet.Validators)
			require.Len(t, state.Changeovers, len(c.phases)+1)
			for i, phase := range c.phases {
				require.Equal(t, phase, state.Changeovers[i].Phase)
				require.False(t, state.Changeovers[i].Overlap.Running())
			}
			plan := types.History(state.Changeovers).Latest().Plan
			list, _ := types.ListOf(plan)
			wanted, _ := types.ListOf(want)
			require.ElementsMatch(t, wanted.Validators, list.Validators)
			require.Equal(t, []any{wanted.Pay, "77"}, []any{list.Pay, plan.SignersVotes})
		})
	}
}

func TestARecoveryTakesANewListUnlessTheChainWouldNotKeepIt(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	var firstKey types.PublicKey
	for _, name := range numbered("fresh", 2) {
		home := t.TempDir()
		var text []byte
		for _, args := range [][]string{{"init", name}, {"listing", "--chain-id", "larkspur-2"}} {
			var err error
			cmd := exec.CommandContext(t.Context(), filepath.Join(binDir, "larkspurd-stock"), append(args, "--home", home, "--chain-id", "larkspur-2")...)
			cmd.Env = []string{"HOME=" + home}
			text, err = cmd.Output()
			require.NoError(t, err)
		}
		require.NoError(t, os.WriteFile(filepath.Join(folder, name+".json"), text, 0o600))
		var listing types.Listing
		larkspur.Encoding().Codec.MustUnmarshalJSON(text, &listing)
		firstKey = listing.PubKey
	}
	export := exportOf(t, numbered("v", 4), func(*types.GenesisState) {})
	node := nodeOf(t, export).Serve(t)
	file, said, err := runRecover(t, export, node, "--list", folder)
	require.Error(t, err)
	require.Empty(t, file)
	require.Contains(t, said, "have 100% of the voting power. If they come back they can resume larkspur-1 alone")

	_, said, err = runRecover(t, export, node, "--list", folder, "--old-chain-may-resume", "--pay", "30%")
	require.NoError(t, err, said)
	require.Regexp(t, `(?s)fresh0 +50%.*fresh1 +50%.*They share 30% .*WARNING: the keys that are left out`, said)

	convicted := exportOf(t, numbered("v", 4), func(g *types.GenesisState) {
		address := types.MemberOf(firstKey, 1).Address
		g.Payroll.Convicted = [][]byte{address[:]}
	})
	file, said, err = runRecover(t, convicted, node, "--list", folder, "--old-chain-may-resume")
	require.Error(t, err)
	require.Empty(t, file)
	require.Contains(t, said, "the chain would remove fresh1 at once")
}

// rosterOf has listings of those keys for the new id.
func rosterOf(t *testing.T, names ...string) string {
	folder := t.TempDir()
	for _, name := range names {
		entry := listing.Listing{Chain: "larkspur-2", Name: name, Payee: listedAs(name).Payee}
		require.NoError(t, entry.Sign(listing.LocalKey{PrivKey: ed25519.GenPrivKeyFromSecret([]byte(name))}, 1, time.Now()))
		text, err := json.Marshal(entry)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(folder, name+".json"), text, 0o600))
	}
	return folder
}

// The old set may have signed its last block already, and the new set needs nobody else from then on.
func TestARecoveryAmidASwapIsRefusedIfTheNewSetCouldResume(t *testing.T) {
	t.Parallel()
	names := numbered("v", 3)
	next, nextSet := listPlan(t, numbered("next", 4)...)
	export := exportOf(t, names, func(g *types.GenesisState) {
		g.Changeovers = append(g.Changeovers, types.Changeover{Id: 2, Plan: next, Phase: types.PhaseCommitted, HandoffHeight: exportedHeight + 1})
		g.ActiveSet = types.ActiveSet{Validators: nextSet, Outgoing: g.ActiveSet.Validators}
	})
	node, roster := nodeOf(t, export).Serve(t), rosterOf(t, names...)
	file, said, err := runRecover(t, export, node, "--list", roster)
	require.Error(t, err, said)
	require.Empty(t, file)
	require.Contains(t, said, "have 100% of the voting power. If they come back they can resume larkspur-1 alone")

	_, said, err = runRecover(t, export, node, "--list", roster, "--old-chain-may-resume")
	require.NoError(t, err, said)
	require.Regexp(t, `(?s)WARNING: the keys that are left out have 100%.*may have committed block 101 among themselves`, said)
}

func TestARecoveryKeepsWhatNoExportHas(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ extensionsFrom, wantFrom, upgradeAt, wantAt int64 }{
		{0, 0, 5000, 5000},
		{1, exportedHeight + 1, exportedHeight + 1, exportedHeight + 4},
		{500, 500, 5000, 5000},
	} {
		export := exportOf(t, numbered("v", 4), func(*types.GenesisState) {})
		node := nodeOf(t, export)
		node.Params, node.Upgrade = cmttypes.DefaultConsensusParams(), &upgradetypes.Plan{Name: "v2", Height: c.upgradeAt, Info: "notes"}
		node.Params.ABCI.VoteExtensionsEnableHeight, node.Params.Version.App = c.extensionsFrom, 3
		file, said, err := runRecover(t, export, node.Serve(t), "--keep", "v0,v1")
		require.NoError(t, err, said)
		genesis, state := readRecovered(t, file)
		node.Params.ABCI.VoteExtensionsEnableHeight = c.wantFrom
		require.Equal(t, node.Params, genesis.Consensus.Params)
		require.Equal(t, &types.ScheduledUpgrade{Name: "v2", Height: c.wantAt, Info: "notes"}, state.CarriedOver.GetUpgrade())
	}

	earlier := exportOf(t, numbered("v", 4), func(g *types.GenesisState) { g.Version = 4 })
	node := nodeOf(t, earlier)
	node.Upgrade = &upgradetypes.Plan{Name: "v2", Height: 5000}
	file, said, err := runRecover(t, earlier, node.Serve(t), "--keep", "v0,v1")
	require.NoError(t, err, said)
	_, state := readRecovered(t, file)
	require.Nil(t, state.CarriedOver, "that release's daemon would refuse it")
	require.Contains(t, said, `cannot keep the upgrade "v2"`)
}

func TestARecoveryShowsWhyTheDaemonDoesNotStart(t *testing.T) {
	t.Parallel()
	export := exportOf(t, numbered("v", 4), func(g *types.GenesisState) { g.Version = 99 })
	file, said, err := runRecover(t, export, nodeOf(t, export).Serve(t), "--keep", "v0,v1")
	require.Error(t, err)
	require.Empty(t, file)
	require.Regexp(t, `(?s)cannot start on the export as it is.*it is of version 99`, said)
}

func childrensCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkRecover(b *testing.B) {
	for _, count := range []int{4, 200, 2000} {
		names := numbered("v", count)
		export := exportOf(b, names, func(*types.GenesisState) {})
		node := nodeOf(b, export).Serve(b)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			before := childrensCPU(b)
			for b.Loop() {
				_, said, err := runRecover(b, export, node, "--keep", strings.Join(names[:count/2], ","))
				require.NoError(b, err, said)
			}
			b.ReportMetric((childrensCPU(b)-before).Seconds()/float64(b.N), "CPU-s/op")
		})
	}
}
