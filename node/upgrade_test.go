package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	jsonrpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/cosmos-sdk/client/flags"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	sdktx "github.com/cosmos/cosmos-sdk/types/tx"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
)

const planInfo = "where the next binary is to be had"

// In both versions, a transaction of account 50 stands for governance: it schedules an upgrade, which only the second has a handler for.
// One of account 51 also leaves the proposal that x/gov would, and one of account 52 schedules it for the far future. One of account 53 does that for a third version.
func init() {
	for version, added := range map[string][]string{"version-1": nil, "version-2": nil, "version-2-with-a-store": {"added"}} {
		chain := &larkspur.Variant{Stores: added, Add: func(app *larkspur.App, options servertypes.AppOptions) (larkspur.Additions, error) {
			app.SetPostHandler(func(ctx sdk.Context, tx sdk.Tx, _, _ bool) (sdk.Context, error) {
				paidBy := func(account uint64) bool {
					return people.Address(account).Equals(sdk.AccAddress(tx.(sdk.FeeTx).FeePayer()))
				}
				if ctx.ExecMode() != sdk.ExecModeFinalize || !paidBy(50) && !paidBy(51) && !paidBy(52) && !paidBy(53) {
					return ctx, nil
				}
				plan := upgradetypes.Plan{Name: "v2", Height: ctx.BlockHeight() + 10, Info: planInfo}
				if paidBy(53) {
					plan.Name = "v3"
				}
				if paidBy(52) || paidBy(53) {
					plan.Height += 1_000_000
				}
				if paidBy(51) {
					messages, err := sdktx.SetMsgs([]sdk.Msg{&upgradetypes.MsgSoftwareUpgrade{Plan: plan}})
					passed := govv1.Proposal{Id: 1, Messages: messages, Status: govv1.StatusPassed, VotingEndTime: new(ctx.BlockTime())}
					if err := errors.Join(err, app.GovKeeper.SetProposal(ctx, passed)); err != nil {
						return ctx, err
					}
				}
				return ctx, app.UpgradeKeeper.ScheduleUpgrade(ctx, plan)
			})
			if version != "version-1" {
				app.UpgradeKeeper.SetUpgradeHandler("v2", func(_ context.Context, _ upgradetypes.Plan, from module.VersionMap) (module.VersionMap, error) {
					return from, nil
				})
			}
			if added == nil || cast.ToString(options.Get(flags.FlagHome)) == "" {
				return larkspur.Additions{}, nil
			}
			halted, err := app.UpgradeKeeper.ReadUpgradeInfoFromDisk()
			app.SetStoreLoader(upgradetypes.UpgradeStoreLoader(halted.Height, &storetypes.StoreUpgrades{Added: added}))
			return larkspur.Additions{}, err
		}}
		programs[version] = func(root *cobra.Command) {
			node.AddCommands(root, "", daemon.Creator(chain), nil, node.Options{ChunkedStore: true, Replace: fast.Parts})
		}
	}
}

// A supervisor such as cosmovisor changes the binary when the node writes upgrade-info.json, and at no other time.
func TestANodeThatWasDownThroughAnUpgradeHaltsForIt(t *testing.T) {
	for name, skipAfter := range map[string]string{"it executes blocks": "0", "it skips ahead": "1"} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, sleeper := nodes[0], nodes[1]
			for _, p := range nodes {
				p.kind = "version-1"
				p.skipsAfter(skipAfter)
			}
			start(nodes...)
			sleeper.awaitReady(3)
			sleeper.awaitAnchor()
			for account := range uint64(5) {
				validator.submit(payment(t, 1+account))
			}
			sleeper.awaitSaved(payment(t, 5))
			sleeper.kill()

			validator.submit(payment(t, 50))
			validator.awaitLog(`UPGRADE \"v2\" NEEDED`)
			halted := validator.status().Height
			validator.kill()
			validator.kind = "version-2"
			start(validator)
			validator.awaitReady(halted + 40)

			start(sleeper)
			sleeper.await("stop", func() bool { return sleeper.logLines("NEEDED", "upgrade handler is missing") != "" })
			require.FileExists(t, sleeper.path("data", upgradetypes.UpgradeInfoFilename), sleeper.logLines("Replayed changesets", "upgrade handler is missing"))
		})
	}
}

func TestANodeThatFetchesAStateFromAfterAnUpgradeCallsForIt(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	plan := joinAfterAnUpgrade(t, nodes[0], nodes[1], 50)
	require.Equal(t, "v2", plan.Name)
	require.Equal(t, nodes[0].awaitSaved(payment(t, 50))+10, plan.Height)
}

func TestANodeThatFetchesAStateFromAfterAnUpgradeSaysWhereItsBinaryIs(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	require.Equal(t, planInfo, joinAfterAnUpgrade(t, nodes[0], nodes[1], 50).Info)
}

// Whoever could choose the info could choose the program that the supervisor runs.
func TestAServerCannotSayWhereTheNextBinaryIsWithoutAProof(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	liar := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: nodes[0].rpc})
	var lied atomic.Bool
	liar.ModifyResponse = func(response *http.Response) error {
		text, err := io.ReadAll(response.Body)
		var told jsonrpctypes.RPCResponse
		var query coretypes.ResultABCIQuery
		if json.Unmarshal(text, &told) == nil && cmtjson.Unmarshal(told.Result, &query) == nil && bytes.Contains(query.Response.Value, []byte(planInfo)) {
			query.Response.Value = bytes.Replace(query.Response.Value, []byte(planInfo), bytes.ToUpper([]byte(planInfo)), 1)
			text, err = json.Marshal(jsonrpctypes.NewRPCSuccessResponse(told.ID, query))
			lied.Store(true)
		}
		response.Body = io.NopCloser(bytes.NewReader(text))
		response.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(liar)
	defer server.Close()
	nodes[1].config.StateSync.RPCServers = []string{server.URL, server.URL}
	plan := joinAfterAnUpgrade(t, nodes[0], nodes[1], 50)
	require.True(t, lied.Load())
	require.Equal(t, "v2", plan.Name)
	require.Empty(t, plan.Info)
}

func TestANodeSaysWhereItsBinaryIsThoughItsServersHavePrunedThePlan(t *testing.T) {
	joinAfterThePlanIsPruned(t, newNetwork(t, 1, 1), 51)
}

func TestANodeSaysWhereItsBinaryIsThoughNoProposalHasThePlanEither(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	if knownbug.Open(t, "T20", `expected: "`+planInfo) {
		return
	}
	joinAfterThePlanIsPruned(t, nodes, 50)
}

func joinAfterThePlanIsPruned(t *testing.T, nodes []*process, scheduler uint64) {
	nodes[0].useStore(node.StockStore)
	settings, err := os.ReadFile(nodes[0].path("config", "app.toml"))
	require.NoError(t, err)
	pruning := "pruning = 'custom'\npruning-keep-recent = '2'\npruning-interval = '10'\n"
	require.NoError(t, os.WriteFile(nodes[0].path("config", "app.toml"), append([]byte(pruning), settings...), 0o600))
	require.Equal(t, planInfo, joinAfterAnUpgrade(t, nodes[0], nodes[1], scheduler).Info)
}

// joinAfterAnUpgrade returns what the joiner, which has the earlier binary, writes for its supervisor.
func joinAfterAnUpgrade(t *testing.T, validator, joiner *process, scheduler uint64) (plan upgradetypes.Plan) {
	validator.kind, joiner.kind = "version-1", "version-1"
	start(validator)
	validator.submit(payment(t, scheduler))
	validator.awaitLog(`UPGRADE \"v2\" NEEDED`)
	halted := validator.status().Height
	validator.kill()
	validator.kind = "version-2"
	start(validator)
	validator.awaitReady(halted + 2*snapshotEvery)

	joiner.trust(validator)
	start(joiner)
	var info []byte
	require.Eventually(t, func() bool {
		info, _ = os.ReadFile(joiner.path("data", upgradetypes.UpgradeInfoFilename))
		return info != nil
	}, patience, 50*time.Millisecond)
	require.NoError(t, json.Unmarshal(info, &plan))
	return plan
}

func TestANodeThatHasSeenAnUpgradeDoesNotReplayTheChain(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	validator.kind = "version-1"
	victim.useStore(node.StockStore)
	start(validator)
	validator.submit(payment(t, 50))
	validator.awaitLog(`UPGRADE \"v2\" NEEDED`)
	halted := validator.status().Height
	validator.kill()
	validator.kind, victim.kind = "version-2", "version-2"
	start(validator)
	validator.awaitReady(halted + 2*snapshotEvery)
	victim.trust(validator)
	start(victim)
	victim.awaitAnchor()
	victim.kill()

	require.NoError(t, os.RemoveAll(victim.path("data")))
	victim.config.StateSync.Enable, victim.config.StateSync.RPCServers = false, nil
	start(victim)
	require.Eventually(t, func() bool { return victim.logLines("cannot replay it", "Starting from genesis") != "" }, patience, 50*time.Millisecond)
	require.Empty(t, victim.logLines("Starting from genesis"))
}

// The next binary's first start finds the state gone, so the anchor has no note of the upgrade.
func TestANodeThatHasOnlyHaltedForAnUpgradeDoesNotReplayTheChain(t *testing.T) {
	victim := newNetwork(t, 1, 0)[0]
	victim.kind, victim.config.StateSync.RPCServers = "version-1", nil
	start(victim)
	victim.awaitAnchor()
	victim.submit(payment(t, 50))
	victim.awaitLog(`UPGRADE \"v2\" NEEDED`)
	victim.kill()

	databases, err := filepath.Glob(victim.path("data", "*.db"))
	require.NoError(t, err)
	for _, path := range append(databases, victim.path("log")) {
		require.NoError(t, os.RemoveAll(path))
	}
	victim.kind = "version-2"
	start(victim)
	require.Eventually(t, func() bool { return victim.logLines("cannot replay it", "Starting from genesis") != "" }, patience, 50*time.Millisecond)
	require.Empty(t, victim.logLines("Starting from genesis"))
}

// upgrade takes a validator through one, and returns the last height before it.
func (p *process) upgrade(meanwhile func(halted int64)) int64 {
	p.submit(payment(p.t, 50))
	p.awaitLog(`UPGRADE \"v2\" NEEDED`)
	halted := p.status().Height
	p.stop()
	p.kind = "version-2"
	meanwhile(halted)
	start(p)
	p.awaitReady(halted + 3)
	return halted
}

// upgradeWithNoLaterSnapshot leaves the validator with snapshots from which only the former binary can go on. It makes more once it is restarted.
func (p *process) upgradeWithNoLaterSnapshot() int64 {
	p.useStore(node.StockStore)
	p.kind = "version-1"
	start(p)
	p.awaitReady(snapshotEvery)
	defer func() { p.snapshotEvery = 0 }()
	return p.upgrade(func(halted int64) {
		require.NoError(p.t, os.RemoveAll(p.path("data", "snapshots", fmt.Sprint(halted))))
		p.snapshotEvery = 1000 * snapshotEvery
	})
}

// The node has a new disk, and so no note of the upgrade and no trusted block.
func TestANodeThatCannotReplayAnUpgradedChainFetchesAState(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	validator.kind, victim.kind = "version-1", "version-2"
	start(validator)
	validator.awaitReady(3)
	halted := validator.upgrade(func(int64) {})
	start(victim)
	victim.awaitAnsweringOnlyAbove(halted, victim.isReady)
}

func (p *process) isReady() bool { return p.status().Stage == nodestatus.Ready }

// awaitAnsweringOnlyAbove fails if the node meanwhile exits, or is ready or calls a state the latest at that height or below.
func (p *process) awaitAnsweringOnlyAbove(height int64, done func() bool) {
	p.await("get past the upgrade", func() bool {
		ended := done()
		if status := p.status(); status.Stage == nodestatus.Ready {
			require.Greater(p.t, status.Height, height)
		}
		if reply, err := p.ABCIQuery(p.t.Context(), "/changeover.v1.Query/Status", nil); err == nil && reply.Response.IsOK() {
			require.Greater(p.t, reply.Response.Height, height)
		}
		return ended
	})
}

func TestANodeWithNoServersThatCannotReplayAnUpgradedChainSaysHowToJoin(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	halted := replayWithNoServers(validator, victim)
	require.Contains(t, victim.logLines("It does not fetch another state"), "has had an upgrade since that block, this binary cannot execute it: run join")
	victim.kill()
	block := must(validator.Header(t.Context(), nil)).Header
	victim.joinFlags = []string{"--chain-rpc", validator.rpc, fmt.Sprint("--trust-height=", block.Height), "--trust-hash", block.Hash().String()}
	start(victim)
	victim.awaitReady(halted + 1)
}

func TestANodeWithNoServersCatchesUpWithAnUpgradedChain(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	if knownbug.Open(t, "J33", "it has exited") {
		return
	}
	replayWithNoServers(nodes[0], nodes[1])
	require.Empty(t, nodes[1].exited, "it has exited")
}

func replayWithNoServers(validator, victim *process) (halted int64) {
	validator.kind, victim.kind, victim.config.StateSync.RPCServers = "version-1", "version-2", nil
	start(validator)
	halted = validator.upgrade(func(int64) {})
	start(victim)
	require.Eventually(victim.t, func() bool { return len(victim.exited) > 0 || victim.status().Height > halted }, patience, 50*time.Millisecond)
	return halted
}

func TestAJoinerWithTheNewBinaryGivesUpASnapshotFromBeforeTheUpgrade(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	halted := validator.upgradeWithNoLaterSnapshot()
	joiner.kind = "version-2"
	joiner.trust(validator)
	for range 2 {
		start(joiner)
		joiner.awaitAnsweringOnlyAbove(halted, func() bool { return joiner.logLines("no peer offers another yet") != "" })
		joiner.kill()
		require.NoError(t, os.Remove(joiner.path("log")))
	}
	validator.stop()
	start(nodes...)
	joiner.awaitAnsweringOnlyAbove(halted, joiner.isReady)
}

// As after a change of binaries at a halt-height, of which the state says nothing.
func TestAJoinerWhoseBinaryGoesWrongFromASnapshotWaitsForALaterOne(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	validator.useStore(node.StockStore)
	start(validator)
	validator.awaitLog("completed state snapshot")
	validator.stop()
	validator.snapshotEvery = 1000 * snapshotEvery
	start(validator)
	validator.submit(payment(t, 1))
	savedAt := validator.awaitSaved(payment(t, 1))
	joiner.kind = "bungler"
	joiner.trust(validator)
	start(joiner)
	joiner.awaitLog("no peer offers another yet")
	validator.stop()
	validator.snapshotEvery = 0
	start(validator)
	joiner.awaitReady(savedAt + 1)
}

// The swarm gives the state two blocks below the tip.
func TestAJoinerWithTheNewBinaryWaitsForTheEndOfTheHalt(t *testing.T) { joinInAHalt(t, "version-2") }

// The new binary cannot even load that state.
func TestAJoinerWaitsForTheEndOfAHaltThatAddsAStore(t *testing.T) {
	joinInAHalt(t, "version-2-with-a-store")
}

func joinInAHalt(t *testing.T, next string) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	validator.kind, joiner.kind = "version-1", next
	start(validator)
	validator.awaitReady(snapshotEvery)
	joiner.trust(validator)
	validator.submit(payment(t, 50))
	validator.awaitLog(`UPGRADE \"v2\" NEEDED`)
	halted := validator.status().Height
	start(joiner)
	joiner.awaitLog("no peer offers another yet")
	validator.stop()
	validator.kind = next
	start(validator)
	joiner.awaitReady(halted + 1)
}

func TestANodeThatCannotReplayKeepsItsDataThoughAPeerHasEveryBlock(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	witness, victim := nodes[0], nodes[1]
	witness.kind, victim.kind, victim.config.StateSync.RPCServers = "version-1", "version-1", nil
	start(nodes...)
	witness.submit(payment(t, 50))
	for _, p := range nodes {
		p.awaitLog(`UPGRADE \"v2\" NEEDED`)
	}
	for _, p := range nodes {
		p.kill()
		p.kind = "version-2"
	}
	victim.prepareToRestart()
	victim.flip("evidence.db/*.ldb")
	start(nodes...)
	victim.awaitReady(1)
	victim.awaitReady(victim.status().Height + 4*snapshotEvery)
	require.Empty(t, victim.logLines("data is damaged"), "it has looked for damage that nobody could mend")
}
