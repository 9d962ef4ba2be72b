package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/nodetest"
	"example.org/changeover/x/changeover/types"
)

func (p *process) listing(power int64) types.ListedValidator {
	key := privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), "").Key.PubKey
	return types.ListedValidator{PubKey: types.PublicKey{Ed25519: key.Bytes()}, Power: power}
}

// planHandoff begins the chain with a plan that governance has approved.
func planHandoff(t *testing.T, nodes []*process, from, to *process, edit func(*cmttypes.ConsensusParams)) {
	plan, err := types.NewPlan(&types.ListTerms{Validators: []types.ListedValidator{to.listing(1)}}, types.Rules{}.WithDefaults())
	require.NoError(t, err)
	genesis, err := genutiltypes.AppGenesisFromFile(from.config.GenesisFile())
	require.NoError(t, err)
	var state map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(genesis.AppState, &state))
	state[types.ModuleName] = larkspur.Encoding().Codec.MustMarshalJSON(&types.GenesisState{
		Changeovers: []types.Changeover{{Id: 1, Plan: plan, Phase: types.PhasePlanned, PeakTime: genesis.GenesisTime}},
		ActiveSet:   types.ActiveSet{Validators: []types.Validator{{PubKey: from.listing(0).PubKey, Power: 100}}},
	})
	genesis.AppState, err = json.Marshal(state)
	require.NoError(t, err)
	edit(genesis.Consensus.Params)
	for _, p := range nodes {
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	}
}

// The new validator's only peer is a sentry on stock CometBFT, and it signs no block unless its heartbeats reach the old one.
func TestHeartbeatsGetThroughWhateverTheSettings(t *testing.T) {
	t.Parallel()
	type settings = func(*process, *cmttypes.ConsensusParams)
	full := func(p *process, _ *cmttypes.ConsensusParams) {
		if p.kind != stockDaemon {
			p.config.Mempool.Size = 0
		}
	}
	quiet := func(p *process, _ *cmttypes.ConsensusParams) {
		p.config.Mempool.Broadcast, p.config.Consensus.CreateEmptyBlocks = p.kind == stockDaemon, false
	}
	withCometBFTs := func(setUp settings) settings {
		return func(p *process, params *cmttypes.ConsensusParams) {
			if setUp(p, params); p.kind != stockDaemon {
				stockMempool(p)
			}
		}
	}
	for name, setUp := range map[string]settings{
		"a full pool":                       full,
		"a full mempool of CometBFT's":      withCometBFTs(full),
		"no broadcast and no empty blocks":  quiet,
		"the same, with CometBFT's mempool": withCometBFTs(quiet),
		"the application's mempool and vote extensions": func(p *process, params *cmttypes.ConsensusParams) {
			p.configure(nodetest.FastSwitches(false), 100)
			params.ABCI.VoteExtensionsEnableHeight, params.Block.MaxGas = 1, 10_000_000
		},
		"fast nodes with no broadcast, and vote extensions": func(p *process, params *cmttypes.ConsensusParams) {
			if p.kind != stockDaemon {
				p.configure(nodetest.FastSwitches(true), -1)
				p.config.Mempool.Broadcast = false
			}
			params.ABCI.VoteExtensionsEnableHeight = 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 2)
			old, sentry, successor := nodes[0], nodes[1], nodes[2]
			standard(nodes...)
			sentry.kind = stockDaemon
			require.NoError(t, os.WriteFile(sentry.path("config", "app.toml"), nil, 0o600))
			planHandoff(t, nodes, old, successor, func(params *cmttypes.ConsensusParams) {
				for _, p := range nodes {
					p.config.Consensus.TimeoutCommit, p.config.P2P.PersistentPeers = 200*time.Millisecond, ""
					setUp(p, params)
				}
			})
			for _, p := range []*process{old, successor} {
				p.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", sentry.id, sentry.config.P2P.ListenAddress)
			}
			start(nodes...)
			successor.awaitSignature(old)
			old.await("be told that it may leave", func() bool { return old.status().MayLeave })
			require.Empty(t, sentry.logLines("FAILURE"))
		})
	}
}

func TestAStandardNodeThatIsCutOffTakesAPaymentAndSendsItUntilItIsSaved(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry, tx := nodes[0], nodes[1], payment(t, 1)
	standard(nodes...)
	validator.config.Consensus.TimeoutCommit = time.Second
	start(nodes...)
	entry.awaitReady(3)
	entry.submit(payment(t, 2))
	validator.stop()
	entry.await("find that it is alone", func() bool { return entry.status().Stage == "catching_up" })

	answered, answer := asking(t, func() (*coretypes.ResultBroadcastTx, error) { return entry.BroadcastTxSync(context.Background(), tx) })
	_, err := entry.BroadcastTxSync(t.Context(), larkspurtest.Payment(t, people, 3, 0, 1))
	require.ErrorContains(t, err, "catching up", "the account's first payment may have been saved meanwhile")
	require.False(t, answered(), "no other node has it")
	start(validator)
	require.Zero(t, answer().Code)
	validator.awaitSaved(tx)
}

func TestAStandardNodeListsAnAccountsPaymentsInOrder(t *testing.T) {
	behindBothMempools(t, 1, 1, func(t *testing.T, nodes []*process) {
		const payments, clients = 100, 8 // the most that the RPC lists
		entry := nodes[1]
		entry.config.Mempool.Broadcast, entry.cores = false, 4
		start(nodes...)
		entry.awaitReady(3)
		for account := range uint64(10) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			var txs cmttypes.Txs
			for sequence := range uint64(payments) {
				txs = append(txs, larkspurtest.Payment(t, people, 1+account, 0, sequence))
			}
			var sending sync.WaitGroup
			for client := range clients {
				sending.Go(func() {
					for i := client; i < payments && ctx.Err() == nil; {
						if err := entry.hasten(txs[i]); strings.Contains(fmt.Sprint(err), "may still take effect") {
							i += clients
						}
					}
				})
			}
			sending.Wait()
			require.NoError(t, ctx.Err(), "one that was out of order has been dropped, and no later one is taken")
			listed, err := entry.UnconfirmedTxs(t.Context(), new(payments))
			require.NoError(t, err)
			require.Equal(t, txs.Hash(), cmttypes.Txs(listed.Txs[:payments]).Hash())
			entry.stop()
			require.NoError(t, os.Remove(entry.path("data", "saved-mempool"))) // or it would offer them again
			start(entry)
			entry.awaitReady(3)
		}
	})
}

// The SDK's service holds the application's lock while it searches.
func TestASearchThroughTheApplicationDoesNotWaitForABlock(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	standard(nodes...)
	start(nodes...)
	entry.awaitReady(3)
	validator.kill()
	entry.await("find that it is alone", func() bool { return entry.status().Stage == "catching_up" })

	search, err := (&txtypes.GetTxsEventRequest{Query: fmt.Sprintf("tx.hash='%X'", payment(t, 1).Hash())}).Marshal()
	require.NoError(t, err)
	res, err := entry.ABCIQueryWithOptions(t.Context(), "/cosmos.tx.v1beta1.Service/GetTxsEvent", search, rpcclient.ABCIQueryOptions{Height: 2})
	require.NoError(t, err)
	require.Contains(t, res.Response.Log, "catching up")
}

func (p *process) flushMempool() error {
	client, err := jsonrpc.New("http://" + p.rpc)
	if err == nil {
		_, err = client.Call(p.t.Context(), "unsafe_flush_mempool", map[string]any{}, new(struct{}))
	}
	return err
}

// A stock node sends each transaction once on a connection, and that is before a node that has just started has committed a block.
func TestAStandardNodeThatRestartsTakesWhatItsStockSentryHolds(t *testing.T) {
	behindBothMempools(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, sentry, tx := nodes[0], nodes[1], payment(t, 1)
		sentry.kind = stockDaemon
		require.NoError(t, os.WriteFile(sentry.path("config", "app.toml"), nil, 0o600))
		start(nodes...)
		sentry.submit(payment(t, 2))
		validator.awaitSaved(payment(t, 2))
		validator.stop()

		sentry.submit(tx)
		validator.config.Consensus.TimeoutCommit = 3 * time.Second
		start(validator)
		validator.awaitSaved(tx)
	})
}

func TestAStandardNodeSendsAgainWhatAFullPeerDropped(t *testing.T) {
	behindBothMempools(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, entry := nodes[0], nodes[1]
		validator.config.Mempool.Size, validator.config.Consensus.TimeoutCommit = 1, 500*time.Millisecond
		start(nodes...)
		entry.awaitReady(2)
		txs := cmttypes.Txs{payment(t, 1), payment(t, 2), payment(t, 3), payment(t, 4)}
		for _, tx := range txs {
			entry.leave(tx)
		}
		for _, tx := range txs {
			validator.awaitSaved(tx)
		}
	})
}
