//go:build slow

package wasmd

import (
	"debug/buildinfo"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/x/changeover/types"
)

// "make sdk50" builds these, and none has our node.
var (
	released50 = filepath.Join(binDir, "sdk50", "before")
	adopted50  = filepath.Join(binDir, "sdk50", "after")
	adopted53  = filepath.Join(binDir, "sdk50", "next", "after")
)

func TestAdoptingOnSDK50RaisesNeitherTheSDKNorCometBFT(t *testing.T) {
	for _, which := range []string{released50, adopted50} {
		built, err := buildinfo.ReadFile(which)
		require.NoError(t, err)
		versions := map[string]string{}
		for _, module := range built.Deps {
			versions[module.Path] = module.Version
		}
		require.Subset(t, versions, map[string]string{
			"github.com/cosmos/cosmos-sdk": "v0.50.11", "github.com/cometbft/cometbft": "v0.38.15", "github.com/cosmos/ibc-go/v8": "v8.8.0",
		}, which)
	}
}

func TestWasmdOnSDK50IsRehearsedFromBeforeItAdopts(t *testing.T) {
	t.Parallel()
	s := &story{}
	s.found(t, released50)
	code := s.send(t, "wasm", "store", filepath.Join(binDir, "sdk50", "cyberpunk.wasm"))["code_id"]
	file := writeFile(t, `
		chain = { validators = 2, accounts = 200, block_time = "500ms" }
		hub = { validators = 2, churn = "0s" }
		links.chains = 0
		[load]
		rate = 5
		before = "3s"
		after = "5s"
		[[load.messages]]
		share = 0.5
		json = '''{"@type": "/cosmwasm.wasm.v1.MsgExecuteContract", "sender": "{sender}", "contract": %q, "msg": {"mirror_env": {}}}'''`, s.instantiate(t, code, "{}"))
	reached := s.entry.height() - 1 // the last may be stored, and not yet executed
	for _, n := range s.old {
		n.stop()
	}
	home := s.entry.config.RootDir
	for reason, flags := range map[string][]string{
		"Name the upgrade that adopts it as --upgrade": nil,
		`cannot apply the upgrade "misspelt"`:          {"--upgrade", "misspelt"},
	} {
		args := append([]string{"rehearse", file, "--out", t.TempDir(), "--daemon", adopted50, "--state", home}, flags...)
		said, err := exec.CommandContext(t.Context(), filepath.Join(binDir, "changeover"), args...).CombinedOutput()
		require.EqualError(t, err, "exit status 2", string(said))
		require.Contains(t, string(said), reason)
	}

	result := rehearse(t, adopted50, file, "--state", home, "--upgrade", "changeover")
	require.GreaterOrEqual(t, result.Daemon.ForkHeight, reached)
	require.Greater(t, *result.HandoffHeight, result.Daemon.ForkHeight)
}

func TestWasmdOnSDK50AdoptsTheModuleChangesHandsAndUpgradesWithAPlanPending(t *testing.T) {
	t.Parallel()
	s := &story{}
	s.found(t, released50)
	listed := newNode(t, "new-0", released50)
	genesis, err := os.ReadFile(s.user.config.GenesisFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(listed.config.GenesisFile(), genesis, 0o600))
	s.new = []*node{listed}
	listed.rest, listed.grpc = testport.Reserve(t), testport.Reserve(t)
	listed.start(s.all(), "start")

	t.Log("it takes the module in one upgrade, and hands over to a list")
	height := s.passUpgrade(t, "changeover")
	s.swap("changeover", adopted50, s.all()...)
	listed.await("pass the upgrade", func() bool { return listed.height() > height })
	s.planList(t)
	s.entry = listed
	s.awaitPhase(1, types.PhaseSwitched)
	s.requireSigners(t, 1)
	view := listed.startView()
	requireNamed(t, view)

	t.Log("a plan to go back waits for the stakers, while the chain upgrades to SDK 0.53")
	for _, n := range s.old {
		n.stop()
	}
	s.pass(t, "/changeover.v1.MsgPlan", `"plan": {"source": {"@type": "/changeover.v1.StakingTerms"}}`)
	height = s.passUpgrade(t, "v0.60")
	s.swap("v0.60", adopted53, listed)
	listed.await("pass the upgrade", func() bool { return listed.height() > height })
	s.awaitPhase(2, types.PhaseAwaitingReadiness)
	s.requireSigners(t, 1)

	t.Log("the stakers catch up through that upgrade, and take the chain back")
	for _, n := range s.old {
		n.start(s.all(), "start")
	}
	s.swap("v0.60", adopted53, s.old...)
	s.awaitPhase(2, types.PhaseSwitched)
	s.requireSigners(t, 2)
	requireNamed(t, view)
}

func (s *story) awaitPhase(plan uint64, phase types.Phase) {
	s.entry.await(fmt.Sprint("see plan ", plan, " in ", phase), func() bool {
		var status types.QueryStatusResponse
		return s.entry.ask("/changeover.v1.Query/Status", &types.QueryStatusRequest{}, &status) && status.Changeover.Id == plan && status.Changeover.Phase == phase
	})
}

// requireSigners asks both CometBFT and the daemon's own command line.
func (s *story) requireSigners(t *testing.T, count int) {
	t.Helper()
	set, err := s.entry.Validators(t.Context(), nil, nil, nil)
	require.NoError(t, err)
	require.Len(t, set.Validators, count)
	var shown struct{ Signers []struct{ Address string } }
	require.NoError(t, s.entry.query(&shown, "changeover", "signers"))
	require.Len(t, shown.Signers, count)
	var status struct{ Active []struct{ Address string } }
	require.NoError(t, s.entry.query(&status, "changeover", "status"))
	require.Len(t, status.Active, count)
	t.Log(s.entry.run("query", "changeover", "status", "--node", s.entry.config.RPC.ListenAddress))
}
