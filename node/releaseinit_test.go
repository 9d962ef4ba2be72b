//go:build slow

package node_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/releases"
	"example.org/changeover/x/changeover/types"
)

// takeSettingsOf gives a node the app.toml that a program's init writes, with a free port, and for a standard node the fast switches off.
func (p *process) takeSettingsOf(program string, fast bool) {
	home := p.t.TempDir()
	said, err := exec.Command(program, "init", "moniker", "--home", home).CombinedOutput()
	require.NoError(p.t, err, "%s", said)
	text := must(os.ReadFile(filepath.Join(home, "config", "app.toml")))
	edit := func(line, to string) {
		pattern := regexp.MustCompile("(?m)^" + line + "$")
		require.True(p.t, pattern.Match(text), line)
		text = pattern.ReplaceAll(text, []byte(to))
	}
	edit(`swarm-port = \d+`, "swarm-port = 0")
	edit(`(mempool|consensus|tx-index|rpc|execution) = true`, fmt.Sprint("$1 = ", fast))
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), text, 0o600))
}

// haltAt edits app.toml in place, as an operator would.
func (p *process) haltAt(height int64) {
	path := p.path("config", "app.toml")
	text := regexp.MustCompile(`(?m)^halt-height = \d+$`).ReplaceAll(must(os.ReadFile(path)), fmt.Append(nil, "halt-height = ", height))
	require.NoError(p.t, os.WriteFile(path, text, 0o600))
}

// Each set has both kinds of node. One of the new set's three runs only on this binary, so the plan is pending at the swap.
// The network that comes to 0.3.0 by a software upgrade needs this binary to know that upgrade's name.
func TestHomesWithAReleasesOwnSettingsSwapBinariesWithAPlanPending(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		first, last releases.Release
		upgrade     string
	}{{releases.Second, releases.Second, ""}, {releases.Third, releases.Fourth, "v0.3.0"}} {
		t.Run(c.last.String(), func(t *testing.T) {
			const payments, checkpointInterval = 8, 100
			nodes := newNetwork(t, 2, 3)
			old, heirs, running, latecomer := nodes[:2], nodes[2:], nodes[:4], nodes[4]
			witness, governance := old[0], authtypes.NewModuleAddress(govtypes.ModuleName).String()
			voteQuickly(t, nodes)
			restart := func(program string, pace time.Duration, halt int64) {
				for _, p := range running {
					p.kill()
					p.program, p.config.Consensus.TimeoutCommit = program, pace
					p.haltAt(halt)
				}
				start(running...)
			}
			awaitLogs := func(phrase string) {
				for _, p := range running {
					p.awaitLog(phrase)
				}
			}
			for i, p := range nodes {
				p.takeSettingsOf(c.last.Daemon(t), i%2 == 0)
			}
			restart(c.first.Daemon(t), 500*time.Millisecond, 0)
			witness.awaitReady(2)
			proposal := uint64(1)
			if c.upgrade != "" {
				height := witness.status().Height + 50 // which the vote cannot outlast, at half a second a block
				witness.pass(proposal, 1, &upgradetypes.MsgSoftwareUpgrade{Authority: governance, Plan: upgradetypes.Plan{Name: c.upgrade, Height: height}})
				proposal++
				awaitLogs(fmt.Sprintf(`UPGRADE \"%s\" NEEDED at height: %d`, c.upgrade, height))
				restart(c.last.Daemon(t), 500*time.Millisecond, 0)
				witness.awaitReady(height + 2)
			}

			var next types.ListTerms
			for _, p := range heirs {
				next.Validators = append(next.Validators, p.listing(10))
			}
			rules := types.Rules{
				Margin: types.Fraction{Numerator: 9, Denominator: 10}, Patience: 3 * time.Minute, ArmingBlocks: 7, HeartbeatLife: 25 * time.Second,
				MaxAbsentProposers: 3, ShedAfter: 7 * time.Minute, ShedCap: types.Fraction{Numerator: 1, Denominator: 4}, MaxHold: 2 * time.Hour, Grace: 3 * time.Hour,
			}
			witness.pass(proposal, 0, &types.MsgPlan{Authority: governance, Plan: must(types.NewPlan(&next, rules))})
			witness.await("hear from two of the new set", func() bool { return witness.changeoverStatus().Gate.GetReadyPower() == 20 })
			planned := witness.changeoverStatus().Changeover
			require.Equal(t, rules, planned.Plan.Rules)
			var last int64
			for account := uint64(1); account <= payments; account++ {
				running[account%4].submit(payment(t, account))
				last = running[account%4].awaitSaved(payment(t, account))
			}
			questions := questionsUpTo(t, last, payments)
			var before []map[string]string
			for _, p := range running {
				p.awaitReady(last + 2)
				before = append(before, p.answers(questions))
			}

			old[1].stop() // which stalls the chain
			halt := max(checkpointInterval, witness.status().Height) + 10
			restart(c.last.Daemon(t), 50*time.Millisecond, halt)
			awaitLogs("halt per configuration")
			restart("", time.Second, 0) // slowly, since these settings keep 200 states
			for i, p := range running {
				p.awaitReady(halt + 2)
				after := p.answers(questions)
				for _, question := range questions {
					require.JSONEq(t, before[i][question], after[question], "node %d: %s", i, question)
				}
				require.Empty(t, p.logLines("damaged", "state is wrong", "Looking for state"))
				require.Contains(t, p.logLines("migrated the module's state"), fmt.Sprint("version=", types.ConsensusVersion))
			}
			pending := witness.changeoverStatus().Changeover
			require.Equal(t, types.PhaseAwaitingReadiness, pending.Phase)
			require.Equal(t, planned.Planned, pending.Planned)
			require.Equal(t, planned.Plan.String(), pending.Plan.String())

			witness.awaitReady(halt + 2*snapshotEvery) // the new binary cannot execute the blocks from before
			latecomer.trust(witness)
			start(latecomer)
			for _, p := range old {
				p.await("be told that it may leave", func() bool { return p.status().MayLeave })
			}
			for _, p := range old {
				p.stop()
			}
			latecomer.save(payment(t, payments+1))
			for _, p := range heirs {
				p.awaitSignature(latecomer)
			}
		})
	}
}
