package node_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/x/changeover/types"
)

func setGenesisSection(t *testing.T, nodes []*process, module string, section proto.Message) {
	genesis, err := genutiltypes.AppGenesisFromFile(nodes[0].config.GenesisFile())
	require.NoError(t, err)
	var state map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(genesis.AppState, &state))
	state[module] = larkspur.Encoding().Codec.MustMarshalJSON(section)
	genesis.AppState, err = json.Marshal(state)
	require.NoError(t, err)
	genesis.Consensus.Params.Evidence.MaxAgeDuration = 21 * 24 * time.Hour // or no plan would be taken
	for _, p := range nodes {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	}
}

// beginWithAPlan has the first nodes be the validators, as newNetwork does.
func beginWithAPlan(t *testing.T, nodes []*process, validators int, next []types.ListedValidator, rules types.Rules) {
	plan, err := types.NewPlan(&types.ListTerms{Validators: next}, rules.WithDefaults())
	require.NoError(t, err)
	var active types.ActiveSet
	for _, p := range nodes[:validators] {
		active.Validators = append(active.Validators, types.Validator{PubKey: p.listing(0).PubKey, Power: 100})
	}
	planned := types.Changeover{Id: 1, Plan: plan, Phase: types.PhasePlanned, PeakTime: time.Now().UTC(), ShedAllowance: int64(validators) * 100 / 3}
	setGenesisSection(t, nodes, types.ModuleName, &types.GenesisState{Changeovers: []types.Changeover{planned}, ActiveSet: active, Version: types.ConsensusVersion})
}

func nobody(power int64) types.ListedValidator {
	return types.ListedValidator{PubKey: types.PublicKey{Ed25519: ed25519.GenPrivKey().PubKey().Bytes()}, Power: power}
}

func (p *process) consAddress() sdk.ConsAddress {
	return ed25519.PubKey(p.listing(0).PubKey.Ed25519).Address().Bytes()
}

func (p *process) changeoverStatus() (status types.QueryStatusResponse) {
	p.t.Helper()
	p.await("say how the changeover stands", func() bool {
		reply, err := p.ABCIQuery(p.t.Context(), "/changeover.v1.Query/Status", nil)
		return err == nil && reply.Response.IsOK() && status.Unmarshal(reply.Response.Value) == nil
	})
	return status
}

func (p *process) seesShed(validator *process) bool {
	return slices.Contains(p.changeoverStatus().Shed, validator.consAddress().String())
}

func (p *process) hasNoticeOf(validator *process) bool {
	request, err := (&types.QueryValidatorStatusRequest{Address: validator.consAddress().String()}).Marshal()
	require.NoError(p.t, err)
	var status types.QueryValidatorStatusResponse
	p.await("say what it has from a validator", func() bool {
		reply, err := p.ABCIQuery(p.t.Context(), "/changeover.v1.Query/ValidatorStatus", request)
		return err == nil && reply.Response.IsOK() && status.Unmarshal(reply.Response.Value) == nil
	})
	return status.GaveNotice
}

// signRemotely serves the key from the test's own process. CometBFT's signer does not dial a node that has hung up, so call it before each start.
func (p *process) signRemotely() (stop func()) {
	address := testport.Reserve(p.t)
	p.config.PrivValidatorListenAddr = "tcp://" + address
	dialer := privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), privval.DialTCPFn(address, time.Minute, ed25519.GenPrivKey()),
		privval.SignerDialerEndpointConnRetries(1200), privval.SignerDialerEndpointTimeoutReadWrite(time.Minute))
	load, state := privval.LoadFilePV, p.path("signer-state.json")
	if _, err := os.Stat(state); err != nil {
		load = privval.LoadFilePVEmptyState
	}
	server := testsigner.NewServer(dialer, larkspurtest.ChainID, load(p.config.PrivValidatorKeyFile(), state))
	require.NoError(p.t, server.Start())
	return func() { _ = server.Stop() }
}

// Every rule has its default. To the chain, a validator that is killed is the same as one that an attacker has cut off.
func TestNeitherARestartNorACrashCostsASeat(t *testing.T) {
	t.Parallel()
	for name, setUp := range map[string]func(*process) (undo func()){
		"a key file":      func(*process) func() { return func() {} },
		"a remote signer": (*process).signRemotely,
		"a standard node": func(p *process) func() { standard(p); return func() {} },
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 4, 0)
			witness, leaver := nodes[0], nodes[3]
			beginWithAPlan(t, nodes, 4, []types.ListedValidator{nobody(1)}, types.Rules{})
			for _, p := range nodes {
				p.config.Consensus.TimeoutCommit = 300 * time.Millisecond
			}
			undo := setUp(leaver)
			defer func() { undo() }()
			start(nodes...)
			leaver.awaitReady(5)
			leaver.awaitSignature(witness)

			leaver.stop()
			undo()
			witness.await("have its notice", func() bool { return witness.hasNoticeOf(leaver) })
			taken := witness.changeoverStatus().Height
			witness.await("go on without it", func() bool { return witness.changeoverStatus().Height > taken+2 })
			require.False(t, witness.seesShed(leaver))
			undo = setUp(leaver)
			start(leaver)
			witness.await("have its heartbeat", func() bool { return !witness.hasNoticeOf(leaver) })
			leaver.awaitSignature(witness)

			leaver.kill()
			undo()
			header := func() *cmttypes.Header {
				var header *cmttypes.Header
				witness.await("serve a header", func() bool {
					res, err := witness.Header(t.Context(), nil)
					if err == nil {
						header = res.Header
					}
					return header != nil
				})
				return header
			}
			killed := header()
			witness.await("go on without it", func() bool {
				now := header()
				require.False(t, witness.seesShed(leaver), "after %s of silence", now.Time.Sub(killed.Time))
				return now.Height > killed.Height+15 && now.Time.Sub(killed.Time) > 25*time.Second // its last heartbeat shields it for 20
			})
		})
	}
}

func TestAValidatorWhoseStopWouldStallTheChainSignsUntilItIsShed(t *testing.T) {
	t.Parallel()
	for name, setUp := range map[string]func(*process) (undo func()){
		"a key file":      func(*process) func() { return func() {} },
		"a remote signer": (*process).signRemotely,
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 3, 0)
			witness, leaver := nodes[0], nodes[2]
			beginWithAPlan(t, nodes, 3, []types.ListedValidator{nobody(1)}, types.Rules{})
			undo := setUp(leaver)
			defer func() { undo() }()
			start(nodes...)
			leaver.awaitReady(5)
			leaver.awaitSignature(witness)

			leaver.stop()
			undo()
			stopped := witness.changeoverStatus().Height
			witness.await("go on without it", func() bool { return witness.changeoverStatus().Height > stopped+3 })
			require.True(t, witness.seesShed(leaver))
			undo = setUp(leaver)
			start(leaver)
			witness.await("seat it again", func() bool { return !witness.seesShed(leaver) })
			leaver.awaitSignature(witness)
		})
	}
}

// Its heartbeat would otherwise count for ten minutes more.
func TestANewcomerThatStopsCleanlyWithdrawsItsHeartbeat(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	old, newcomer := nodes[0], nodes[1]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{newcomer.listing(1), nobody(1)}, types.Rules{HeartbeatLife: 10 * time.Minute})
	start(nodes...)
	old.awaitReady(2)
	old.await("count the newcomer", func() bool { return old.changeoverStatus().Gate.GetReadyPower() == 1 })
	newcomer.stop()
	old.await("count it no more", func() bool { return old.changeoverStatus().Gate.GetReadyPower() == 0 })
}

// Two of seven never come, and would have the first turns. The plan allows one absent proposer in a row, so as to need few nodes.
func TestAbsentNeighboursArePassedOver(t *testing.T) {
	nodes := newNetwork(t, 1, 5)
	old, heirs := nodes[0], nodes[1:]
	next := []types.ListedValidator{nobody(11), nobody(11)}
	for _, p := range heirs {
		next = append(next, p.listing(10))
	}
	beginWithAPlan(t, nodes, 1, next, types.Rules{MaxAbsentProposers: 1, Patience: time.Second, ShedAfter: 5 * time.Second})
	for _, p := range nodes { // a round is lost only to a proposer that is absent, and not to one that is slow
		p.config.Consensus.TimeoutCommit, p.config.Consensus.TimeoutPropose = 300*time.Millisecond, 20*time.Second
	}
	start(nodes...)
	old.await("be told that it may leave", func() bool { return old.status().MayLeave })
	old.stop()
	witness := heirs[0]
	witness.save(payment(t, 1))
	handoff := witness.changeoverStatus().Changeover.HandoffHeight
	witness.awaitReady(handoff + 15)

	for offset, size := range map[int64]int{-1: 1, 0: 4, 1: 7, 2: 5, 14: 5} {
		set, err := witness.Validators(t.Context(), new(handoff+offset), nil, nil)
		require.NoError(t, err)
		require.Equal(t, size, set.Total, "at L%+d", offset)
	}
	first, err := witness.Commit(t.Context(), new(handoff+1))
	require.NoError(t, err)
	require.Zero(t, first.Commit.Round, "an early seat proposes L+1")
}
