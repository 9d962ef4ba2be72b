//go:build e2e && slow

package e2e

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/home"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

func TestThePromisesHoldWhateverAFollowedChainDoes(t *testing.T) {
	t.Parallel()
	// What some log must say, to show that the faults were felt.
	for name, symptoms := range map[string][]string{
		"follow-churn":         {"fault ends: opt_out", "fault ends: unbond", "out=[cosmosvaloper"},
		"follow-halt":          {"that chain has halted", "the alarm has ended"},
		"follow-fork":          {"the chain has taken a forged set", "reported a fork", "is not active but Frozen"},
		"follow-changes-hands": {"the alarm is raised: fewer than 4", "the alarm has ended"},
		"follow-and-leave":     {"fault begins: leave"},
		"follow-no-show":       {"4 of the hub's validators are opted in and seated"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rehearse(t, filepath.Join("..", "scenarios", name+".toml"))
			require.Zero(t, r.Exit)
			for _, symptom := range symptoms {
				require.True(t, someLogSays(t, r.Dir, symptom), symptom)
			}
		})
	}
}

func TestAFollowedChainsValidatorsOptInByTheirCommandsWithNoCourier(t *testing.T) {
	t.Parallel()
	ctx, n := startNetwork(t, `
		chain = { validators = 1, accounts = 100, state = "1MB", block_time = "500ms" }
		hub = { validators = 2, power = "equal", churn = "0s" }
		plan.route = ["follow"]
		links.chains = 0
		couriers.count = 0`)
	team, hub := chainTeam{t: t, ctx: ctx, n: n, dir: t.TempDir()}, n.Layout.Hub
	daemon := func(exit int, validator int, args ...string) (string, string) {
		return team.exec(exit, "larkspurd", append(args, "--home", filepath.Join(team.dir, hub.Nodes[validator].Name))...)
	}
	list := func(validator int, file string, flags ...string) (steps string) {
		text, steps := daemon(0, validator, append([]string{"listing", "--chain-id", n.Layout.Chain.ID}, flags...)...)
		require.NoError(t, os.WriteFile(filepath.Join(team.dir, file), []byte(text), 0o600))
		return steps
	}
	optIn := func(exit, validator int, file string) string {
		_, said := daemon(exit, validator, "opt-in", file, "--provider-rpc", hub.Gateway.RPC, "--node", "tcp://"+n.Layout.Chain.Gateway.RPC,
			"--chain-id", n.Layout.Chain.ID, "--from", "payer", "--keyring-backend", "test", "--gas-prices", n.Layout.Chain.GasPrice(), "--yes")
		return said
	}
	_, payer, err := n.Layout.Guest(n.Layout.Chain)
	require.NoError(t, err)
	var tags []string
	for i, validator := range hub.Nodes {
		// The key is that of the node which the rehearsal will start.
		require.NoError(t, home.Node{Process: n.Layout.Seat(validator), Pace: home.PaceFor(time.Second)}.Write(filepath.Join(team.dir, validator.Name)))
		daemon(0, i, "keys", "import-hex", "payer", hex.EncodeToString(payer.Key), "--keyring-backend", "test")
		steps := list(i, validator.Name+".json", "--provider-chain-id", hub.ID, "--operator", hub.OperatorAddress(validator), "--peer", n.Layout.Seat(validator).P2P)
		tags = append(tags, regexp.MustCompile(`co1:[\w-]+`).FindString(steps))
	}
	require.Contains(t, optIn(1, 0, "hub0.json"), "has no plan to follow meridian-1")
	require.NoError(t, n.Governance.ApprovePlan(ctx, 0, ""))

	list(0, "for-a-list.json")
	require.Contains(t, optIn(1, 0, "for-a-list.json"), "make it again, with --provider-chain-id and --operator")
	list(0, "nobody.json", "--provider-chain-id", hub.ID, "--operator", hub.OperatorAddress(hub.Gateway))
	require.Contains(t, optIn(1, 0, "nobody.json"), "meridian-1 has no such validator")

	for i, validator := range hub.Nodes {
		file := validator.Name + ".json"
		require.Contains(t, optIn(1, i, file), "edit-validator --details '"+tags[i]+"'")
		edit := staking.NewMsgEditValidator(hub.OperatorAddress(validator), staking.Description{Moniker: validator.Name, Details: tags[i]}, nil, nil)
		require.NoError(t, n.Chains.AsHubOperator(ctx, validator, edit))
		if i == 0 {
			optIn(0, i, file)
		} else { // as with a daemon that lacks that command
			draft := team.run(0, "opt-in", file, "--node", n.Layout.Chain.Gateway.RPC, "--provider-rpc", hub.Gateway.RPC, "--payer", n.Layout.Chain.Spell(payer.PubKey().Address().Bytes()))
			require.NoError(t, os.WriteFile(filepath.Join(team.dir, "opt-in.json"), []byte(draft), 0o600))
			daemon(0, i, "tx", "changeover", "enact", "opt-in.json", "--node", "tcp://"+n.Layout.Chain.Gateway.RPC,
				"--chain-id", n.Layout.Chain.ID, "--from", "payer", "--keyring-backend", "test", "--gas-prices", n.Layout.Chain.GasPrice(), "--yes")
		}
		for known := false; !known; {
			require.NoError(t, wait.For(ctx, 100*time.Millisecond))
			answer, err := followtypes.NewQueryClient(n.Chains.Chain).Following(ctx, &followtypes.QueryFollowingRequest{})
			known = err == nil && slices.ContainsFunc(answer.Following[0].OptIns, func(o followtypes.OptIn) bool { return o.Newest().Tag == tags[i] })
		}
		require.Contains(t, optIn(0, i, file), "The chain has this opt-in already")
	}
	require.Contains(t, team.run(0, "peers", "--opted-in", "--node", n.Layout.Chain.Gateway.RPC), "@"+n.Layout.Process("new1").P2P)
	status, err := n.Chains.Await(ctx, func(s *types.QueryStatusResponse) bool { return s.Changeover.Phase == types.PhaseSwitched })
	require.NoError(t, err)
	require.Len(t, status.Active, 2)
}
