package node_test

import (
	"bytes"
	"compress/zlib"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node/internal/configfile"
)

var daemons = map[string]nodehooks.Hooks{
	"honest":   {},
	"forger":   {WrapApp: func(app abci.Application) abci.Application { return &forger{Application: app} }},
	"pruner":   {WrapApp: func(app abci.Application) abci.Application { return &pruner{Application: app} }},
	"repeater": {WrapApp: func(app abci.Application) abci.Application { return &repeater{Application: app} }},
	"mayfly":   {WrapApp: func(app abci.Application) abci.Application { return mayfly{app} }},
}

// repeater puts the first two transactions that it proposes in every later block too.
type repeater struct {
	abci.Application
	first [][]byte
}

func (r *repeater) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	res, err := r.Application.PrepareProposal(ctx, req)
	if err == nil && len(r.first) >= 2 {
		res.Txs = append(res.Txs, r.first...)
	} else if err == nil {
		r.first = slices.DeleteFunc(append(r.first, res.Txs...), func(tx []byte) bool { return !isPaid(tx) })
	}
	return res, err
}

// unaffordableTwice is an account's first transaction, whose fee is over half of what it has.
func unaffordableTwice(t *testing.T, p *process, account uint64) cmttypes.Tx {
	question, err := banktypes.NewQueryBalanceRequest(people.Address(account), larkspur.Denom).Marshal()
	require.NoError(t, err)
	var has banktypes.QueryBalanceResponse
	p.await("give a balance", func() bool {
		res, err := p.ABCIQuery(t.Context(), "/cosmos.bank.v1beta1.Query/Balance", question)
		return err == nil && has.Unmarshal(res.Response.Value) == nil && has.Balance != nil
	})
	fee := sdk.NewCoins(sdk.NewCoin(larkspur.Denom, has.Balance.Amount.QuoRaw(2).AddRaw(1)))
	send := banktypes.NewMsgSend(people.Address(account), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
	return larkspurtest.SignedTx(t, people.Key(account), population.AccountNumber(account), 0, fee, send)
}

func TestANodeJoinsAndSaysThatOlderTransactionsArePruned(t *testing.T) {
	onBothKinds(t, 1, 1, joinsAndSaysPruned)
}

func joinsAndSaysPruned(t *testing.T, nodes []*process) {
	validator, joiner := nodes[0], nodes[1]
	validator.kind = "repeater"
	start(validator)
	repeated, old := payment(t, 3), payment(t, 1)
	validator.submit(repeated)
	firstSaved := validator.awaitSaved(repeated)
	dear := unaffordableTwice(t, validator, 4)
	validator.submit(dear)
	validator.awaitSaved(dear)
	validator.submit(old)
	validator.awaitReady(validator.awaitSaved(old) + 4*snapshotEvery)

	joiner.joinFromNothing(validator)
	joiner.awaitLog("Fetched a verified checkpoint")
	var status nodestatus.Status // It counts for one process, and a joiner that falls far behind restarts itself.
	joiner.await("count what it has fetched", func() bool {
		status = joiner.status()
		return status.StateBytesFetched > 0
	})
	require.Equal(t, status.StateBytesTotal, status.StateBytesFetched)
	joiner.awaitReady(validator.status().Height)
	require.GreaterOrEqual(t, validator.status().StateBytesServed, status.StateBytesFetched)

	recent := payment(t, 2)
	joiner.submit(recent)
	search := func(tx cmttypes.Tx) (int, error) {
		found, err := joiner.TxSearch(t.Context(), fmt.Sprintf("tx.hash='%X'", tx.Hash()), false, nil, nil, "")
		if err != nil {
			return 0, err
		}
		return found.TotalCount, nil
	}
	joiner.await("show a wallet its payment", func() bool {
		count, err := search(recent)
		require.NotContains(t, fmt.Sprint(err), "pruned")
		return count == 1
	})
	joiner.await("say pruned to a search", func() bool {
		_, err := search(old)
		return isPruned(t, err)
	})
	require.Equal(t, validator.awaitSaved(recent), joiner.awaitSaved(recent))
	joiner.await("say pruned", func() bool {
		_, err := joiner.Tx(t.Context(), old.Hash(), false)
		return isPruned(t, err)
	})
	require.Equal(t, firstSaved, validator.awaitSaved(repeated))
	joiner.await("not call a repeated payment failed", func() bool {
		_, err := joiner.Tx(t.Context(), repeated.Hash(), false)
		return isPruned(t, err)
	})
	joiner.await("nor one whose repeat failed on its fee", func() bool {
		_, err := joiner.Tx(t.Context(), dear.Hash(), false)
		return isPruned(t, err)
	})
	joiner.await("say pruned over gRPC", func() bool {
		_, err := txService(t, joiner).GetTx(t.Context(), &txtypes.GetTxRequest{Hash: fmt.Sprintf("%X", old.Hash())})
		return isPruned(t, err)
	})
	joiner.stop()
}

// isPruned insists that a lookup says pruned, or else that the node is not caught up.
func isPruned(t *testing.T, err error) bool {
	require.Error(t, err)
	require.Regexp(t, "pruned|catching up", err.Error())
	return strings.Contains(err.Error(), "pruned")
}

func txService(t *testing.T, p *process) txtypes.ServiceClient {
	conn, err := grpc.NewClient(p.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return txtypes.NewServiceClient(conn)
}

func TestANodeRefusesAForgedSnapshotAndOutlivesAPrunedOne(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, second, joiner := nodes[0], nodes[1], nodes[2]
	validator.kind, second.kind = "forger", "pruner"
	for _, p := range []*process{validator, second} { // so that there is nothing but snapshots
		require.NoError(t, os.WriteFile(p.path("config", "app.toml"), []byte("[changeover]\nstore = 'iavl'\n"), 0o600))
	}
	start(validator)
	validator.awaitReady(2 * snapshotEvery)

	joiner.trust(validator)
	start(joiner)
	joiner.awaitLog("an inner node's key is not the first on its right")
	require.Equal(t, nodestatus.Joining, joiner.status().Stage)
	_, err := joiner.BroadcastTxSync(t.Context(), payment(t, 1))
	require.ErrorContains(t, err, "catching up")

	start(second)
	joiner.awaitLog("no peer has it any more")
	joiner.awaitReady(validator.status().Height)
}

func TestANodeJoinsAStalledChainAndSurvivesACrashJustAfter(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	witness, absent, joiner := nodes[0], nodes[1], nodes[2]
	start(witness, absent)
	witness.awaitReady(2*snapshotEvery + 2)
	absent.killBetweenBlocks(witness)

	joiner.trust(witness)
	start(joiner)
	joiner.await("have a state", func() bool { return joiner.status().Height > 0 })
	joiner.kill()
	start(joiner)
	stalledAt := witness.status().Height
	joiner.awaitReady(stalledAt)

	start(absent)
	joiner.awaitReady(stalledAt + 5)
}

// pruner lists the first snapshot that it is asked for, and has lost it by then.
type pruner struct {
	abci.Application
	lost uint64
}

func (p *pruner) LoadSnapshotChunk(ctx context.Context, req *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	if p.lost == 0 {
		p.lost = req.Height
	}
	if req.Height == p.lost {
		return &abci.ResponseLoadSnapshotChunk{}, nil
	}
	return p.Application.LoadSnapshotChunk(ctx, req)
}

// forger offers snapshots with the right app hash, in which one inner node has the wrong key.
type forger struct {
	abci.Application
	chunks sync.Map
}

func (f *forger) ListSnapshots(ctx context.Context, req *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	list, err := f.Application.ListSnapshots(ctx, req)
	if err != nil {
		return nil, err
	}
	for _, snapshot := range list.Snapshots {
		honest, _ := f.Application.LoadSnapshotChunk(ctx, &abci.RequestLoadSnapshotChunk{Height: snapshot.Height, Format: snapshot.Format})
		forged, err := forge(honest.Chunk)
		if err != nil {
			return nil, err
		}
		f.chunks.Store(snapshot.Height, forged)
		hash := sha256.Sum256(forged)
		snapshot.Hash = hash[:]
		snapshot.Metadata, _ = (&snapshottypes.Metadata{ChunkHashes: [][]byte{hash[:]}}).Marshal()
	}
	return list, nil
}

func (f *forger) LoadSnapshotChunk(_ context.Context, req *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	chunk, _ := f.chunks.Load(req.Height)
	content, _ := chunk.([]byte)
	return &abci.ResponseLoadSnapshotChunk{Chunk: content}, nil
}

func forge(chunk []byte) ([]byte, error) {
	unpacked, err := zlib.NewReader(bytes.NewReader(chunk))
	if err != nil {
		return nil, err
	}
	var forged bytes.Buffer
	reader, writer := protoio.NewDelimitedReader(unpacked, 1<<20), protoio.NewDelimitedWriter(zlib.NewWriter(&forged))
	for done := false; ; {
		var item snapshottypes.SnapshotItem
		if err := reader.ReadMsg(&item); errors.Is(err, io.EOF) {
			err = writer.Close()
			return forged.Bytes(), err
		} else if err != nil {
			return nil, err
		}
		if inner := item.GetIAVL(); !done && inner.GetHeight() == 5 {
			inner.Key, done = []byte{0}, true
		}
		if err := writer.WriteMsg(&item); err != nil {
			return nil, err
		}
	}
}

// On a chain this slow, a node that has joined skips block sync. It must still answer those who do not.
func TestANodeThatSkippedBlockSyncServesBlocks(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, joiner, sleeper := nodes[0], nodes[1], nodes[2]
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 750 * time.Millisecond
	}
	start(validator, sleeper)
	validator.awaitReady(4)
	joiner.trust(validator)
	start(joiner)
	joiner.awaitReady(validator.status().Height + 1)
	require.Positive(t, joiner.status().StateBytesFetched)

	sleeper.awaitReady(joiner.status().Height)
	sleeper.kill()
	tip := validator.status().Height + 4
	joiner.awaitReady(tip)
	validator.kill()
	start(sleeper)
	sleeper.await("fetch blocks from the joiner", func() bool { return sleeper.status().Height >= tip-1 })
	require.Empty(t, joiner.logLines("panic"))
}

func TestValidatorsThatOnceJoinedBeginAChainFromAnExport(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	start(nodes...)
	nodes[0].awaitReady(3)
	for _, p := range nodes {
		p.awaitAnchor()
		p.trust(nodes[0]) // what join leaves in config.toml
	}
	for _, p := range nodes {
		p.stop()
		require.NoError(t, os.Remove(p.path("config", "trust_anchor.json"))) // to see when the next is saved
	}
	start(nodes...)
	for _, p := range nodes {
		p.awaitReady(1)
		p.awaitAnchor()
	}
	for _, p := range nodes {
		p.stop()
	}
	exported := nodes[0].path("exported.json")
	output, err := nodes[0].command("export", "--output-document", exported)
	require.NoError(t, err, output)
	genesis, err := os.ReadFile(exported)
	require.NoError(t, err)
	genesis = bytes.ReplaceAll(genesis, []byte(`"`+larkspurtest.ChainID+`"`), []byte(`"restarted-2"`))
	for _, p := range nodes {
		require.NoError(t, os.WriteFile(p.config.GenesisFile(), genesis, 0o600))
		output, err := p.command("comet", "unsafe-reset-all")
		require.NoError(t, err, output)
	}
	start(nodes...)
	nodes[0].awaitReady(1)
	saved, err := configfile.Read(nodes[0].path("config", "config.toml"))
	require.NoError(t, err)
	require.Equal(t, []any{false, ""}, []any{saved["statesync.enable"], saved["statesync.trust_hash"]})
}

// The home has followed another chain. Its operator names a block of the new one, and has a liar's genesis file for that.
func TestABlockThatIsNewlyTrustedOutweighsTheGenesisFileOfANewChain(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	start(p)
	p.awaitReady(3)
	p.awaitAnchor()
	p.trust(p)
	p.stop()
	require.NoError(t, os.Remove(p.path("config", "trust_anchor.json")))
	start(p)
	p.awaitAnchor()
	p.stop()
	genesis, err := os.ReadFile(p.config.GenesisFile())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(p.config.GenesisFile(), bytes.ReplaceAll(genesis, []byte(`"`+larkspurtest.ChainID+`"`), []byte(`"restarted-2"`)), 0o600))
	output, err := p.command("comet", "unsafe-reset-all")
	require.NoError(t, err, output)
	require.NoError(t, os.Remove(p.path("log")))

	p.config.StateSync.TrustHash = strings.Repeat("AB", 32)
	start(p)
	p.awaitLog("No peer offers state yet") // which comes after a node that could start from genesis has done so
	require.Empty(t, p.logLines("Starting from genesis"))
}

// The file is a liar's, and begins after the trusted block. Its validator is the node itself, which would at once make blocks.
func TestAGenesisFileCannotSwitchOffTheTrustedBlock(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	start(p)
	p.awaitReady(3)
	p.trust(p)
	p.stop()
	text, err := os.ReadFile(p.config.GenesisFile())
	require.NoError(t, err)
	var genesis map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(text, &genesis))
	genesis["initial_height"] = json.RawMessage("1000000")
	text, err = json.Marshal(genesis)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(p.config.GenesisFile(), text, 0o600))
	output, err := p.command("comet", "unsafe-reset-all")
	require.NoError(t, err, output)
	require.NoError(t, os.Remove(p.path("config/trust_anchor.json"))) // as for a new node

	before := len(p.logLines("Starting from genesis"))
	start(p)
	require.Never(t, func() bool { return len(p.logLines("Starting from genesis")) > before }, 12*time.Second, 200*time.Millisecond)
	require.Zero(t, p.status().Height)
	p.awaitLog("If the chain has restarted from this very file")
}
