package node_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	nodeservice "github.com/cosmos/cosmos-sdk/client/grpc/node"
	"github.com/cosmos/cosmos-sdk/codec"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/node"
)

// requireQueriesToSeeTheTimeOf asks by both routes, once the chain has gone on.
func (p *process) requireQueriesToSeeTheTimeOf(height int64, wait func()) {
	t := p.t
	p.awaitReady(height)
	block, err := p.Header(t.Context(), &height)
	require.NoError(t, err)
	wait()

	res, err := p.ABCIQueryWithOptions(t.Context(), "/cosmos.base.node.v1beta1.Service/Status", nil, rpcclient.ABCIQueryOptions{Height: height})
	require.NoError(t, err)
	require.Zero(t, res.Response.Code, res.Response.Log)
	status := &nodeservice.StatusResponse{}
	require.NoError(t, status.Unmarshal(res.Response.Value))
	assert.Equal(t, block.Header.Time, *status.Timestamp, "over the RPC")

	status, err = p.statusOverGRPC(height)
	require.NoError(t, err)
	assert.Equal(t, block.Header.Time, *status.Timestamp, "over gRPC")
}

func (p *process) statusOverGRPC(height int64) (*nodeservice.StatusResponse, error) {
	t := p.t
	conn, err := grpc.NewClient(p.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
	require.NoError(t, err)
	defer conn.Close()
	return nodeservice.NewServiceClient(conn).Status(metadata.AppendToOutgoingContext(t.Context(), "x-cosmos-block-height", fmt.Sprint(height)), &nodeservice.StatusRequest{})
}

func TestAQueryAtAPastHeightOfTheChunkedStoreSeesThatBlocksTime(t *testing.T) {
	onBothKinds(t, 1, 0, func(_ *testing.T, nodes []*process) {
		validator := nodes[0]
		start(validator)
		validator.requireQueriesToSeeTheTimeOf(3, func() { validator.awaitReady(6) })
	})
}

func TestAQueryAtAHeightSeesThatBlocksHashes(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	nodes[1].useStore(node.StockStore)
	start(nodes...)
	for _, p := range nodes {
		p.awaitReady(6)
		block, err := p.Header(t.Context(), new(int64(3)))
		require.NoError(t, err)
		status, err := p.statusOverGRPC(3)
		require.NoError(t, err)
		assert.EqualValues(t, block.Header.AppHash, status.AppHash)
		assert.EqualValues(t, block.Header.NextValidatorsHash, status.ValidatorHash)
	}
}

// startPruningHeaders has a node keep every state, and returns a wait for it to prune the third block.
func startPruningHeaders(validator *process, edit func(*genutiltypes.AppGenesis)) (wait func()) {
	t := validator.t
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte("pruning = 'nothing'\n[changeover]\nstore = 'chunked'\nswarm-port = 0\narchive = false\n"), 0o600))
	validator.keepBlocks = 1
	genesis, err := genutiltypes.AppGenesisFromFile(validator.config.GenesisFile())
	require.NoError(t, err)
	genesis.Consensus.Params.Evidence.MaxAgeDuration = time.Millisecond // for which CometBFT spares headers
	edit(genesis)
	require.NoError(t, genesis.SaveAs(validator.config.GenesisFile()))
	start(validator)
	return func() {
		validator.await("prune that block", func() bool {
			status, err := validator.Status(t.Context())
			return err == nil && status.SyncInfo.EarliestBlockHeight > 3
		})
	}
}

func TestAQueryAtAPastHeightSeesItsTimeThoughTheHeaderIsPruned(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.requireQueriesToSeeTheTimeOf(3, startPruningHeaders(validator, func(*genutiltypes.AppGenesis) {}))
}

func TestAQueryAtAPastHeightIsRefusedIfNothingHasItsTime(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	startPruningHeaders(validator, func(genesis *genutiltypes.AppGenesis) {
		genesis.AppState = regexp.MustCompile(`"historical_entries":\s*\d+`).ReplaceAll(genesis.AppState, []byte(`"historical_entries":0`))
	})()
	for height, code := range map[int64]uint32{0: 0, 3: sdkerrors.ErrInvalidRequest.ABCICode()} {
		res, err := validator.ABCIQueryWithOptions(t.Context(), "/cosmos.base.node.v1beta1.Service/Status", nil, rpcclient.ABCIQueryOptions{Height: height})
		require.NoError(t, err)
		require.Equal(t, code, res.Response.Code, res.Response.Log)
	}
}

// The SDK notes a height's time as it commits the block, and not as it restores a snapshot.
func TestAQueryAtTheHeightOfARestoredSnapshotSeesThatBlocksTime(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	validator.useStore(node.StockStore)
	joiner.useStore(node.StockStore)
	start(validator)
	validator.awaitReady(2 * snapshotEvery)
	joiner.trust(validator)
	start(joiner)
	joiner.awaitReady(validator.status().Height + 1)

	status, err := joiner.Status(t.Context())
	require.NoError(t, err)
	joiner.requireQueriesToSeeTheTimeOf(status.SyncInfo.EarliestBlockHeight/snapshotEvery*snapshotEvery, func() {})
}
