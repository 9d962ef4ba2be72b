package viewcheck

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/server/api"
	"github.com/cosmos/cosmos-sdk/server/config"
	servergrpc "github.com/cosmos/cosmos-sdk/server/grpc"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/operator/view"
	"example.org/changeover/x/changeover/types"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A validator's keys are derived from its name.
func keyOf(name string) crypto.PrivKey     { return ed25519.GenPrivKeyFromSecret([]byte(name)) }
func accountOf(name string) sdk.AccAddress { return sdk.AccAddress(crypto.AddressHash([]byte(name))) }
func valoperOf(name string) string         { return sdk.ValAddress(accountOf(name)).String() }
func valconsOf(name string) string         { return sdk.ConsAddress(keyOf(name).PubKey().Address()).String() }

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i+1))
	}
	return names
}

// chain is the real application behind CometBFT's and the SDK's own servers, and a view in front of those. Its blocks are made one by one.
type chain struct {
	testing.TB
	app *larkspur.App

	mutex sync.Mutex // as CometBFT's, over every call of the application
	sent  [][]byte   // the transactions that have reached it
	// beforeQuery, if set, runs under that lock.
	beforeQuery func(path string) error

	height   int64
	now      time.Time
	sets     map[int64]*cmttypes.ValidatorSet
	hashes   map[int64][]byte
	beating  []string
	down     []string
	evidence []abci.Misbehavior

	node view.Config
	view string
}

// newChain has these validators, staked with a power of 1,000 each.
func newChain(t testing.TB, founders ...string) *chain {
	c := &chain{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), hashes: map[int64][]byte{}}
	c.app = must(larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), simtestutil.EmptyAppOptions{}, baseapp.SetChainID(larkspurtest.ChainID)))
	rich := []banktypes.Balance{{Address: accountOf("rich").String(), Coins: sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1e15))}}
	genesis := must(larkspurtest.NewGenesis(population.New(1, 1, 0), rich, keyOf("first").PubKey()))
	genesis.Consensus.Params.Evidence.MaxAgeDuration = staking.DefaultUnbondingTime
	started := must(c.app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, Time: c.now, InitialHeight: 1, AppStateBytes: genesis.AppState, ConsensusParams: new(genesis.Consensus.Params.ToProto()),
	}))
	set := cmttypes.NewValidatorSet(must(cmttypes.PB2TM.ValidatorUpdates(started.Validators)))
	c.sets = map[int64]*cmttypes.ValidatorSet{0: {}, 1: set, 2: set}
	c.blocks(2)
	params := must(c.app.StakingKeeper.GetParams(c.state()))
	params.MaxValidators = uint32(len(founders)) // which leaves the first out
	require.NoError(t, c.app.StakingKeeper.SetParams(c.state(), params))
	for _, name := range founders {
		c.stake(name, name, 1000)
	}
	c.blocks(4)
	c.serve()
	c.view = c.openView(c.node)
	return c
}

func (c *chain) stake(name, key string, power int64) {
	coin, rate := sdk.NewInt64Coin(larkspur.Denom, power*1e6), math.LegacyNewDecWithPrec(1, 1)
	c.do(banktypes.NewMsgSend(accountOf("rich"), accountOf(name), sdk.NewCoins(coin)))
	c.do(must(staking.NewMsgCreateValidator(valoperOf(name), must(cryptocodec.FromCmtPubKeyInterface(keyOf(key).PubKey())), coin,
		staking.Description{Moniker: name}, staking.NewCommissionRates(rate, rate, rate), math.OneInt())))
}

// state writes straight into what the next block commits.
func (c *chain) state() sdk.Context {
	ctx := c.app.NewUncachedContext(false, cmtproto.Header{ChainID: larkspurtest.ChainID, Height: c.height, Time: c.now})
	return ctx.WithConsensusParams(c.app.GetConsensusParams(ctx))
}

func (c *chain) do(msg sdk.Msg) { must(c.app.MsgServiceRouter().Handler(msg)(c.state(), msg)) }

func (c *chain) ask(method string, request, answer proto.Message) {
	response := must(c.app.Query(c.Context(), &abci.RequestQuery{Path: method, Data: must(proto.Marshal(request))}))
	require.Zero(c, response.Code, response.Log)
	require.NoError(c, proto.Unmarshal(response.Value, answer))
}

func (c *chain) blocks(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range count {
		c.block()
	}
}

func (c *chain) block() {
	request := &abci.RequestFinalizeBlock{
		Height: c.height + 1, Time: c.now.Add(time.Second), Hash: crypto.Sha256(fmt.Append(nil, c.height)), Txs: c.heartbeats(), Misbehavior: c.evidence,
	}
	for _, validator := range c.sets[c.height].Validators {
		vote := abci.VoteInfo{Validator: cmttypes.TM2PB.Validator(validator), BlockIdFlag: cmtproto.BlockIDFlagCommit}
		if slices.ContainsFunc(c.down, func(name string) bool { return keyOf(name).PubKey().Equals(validator.PubKey) }) {
			vote.BlockIdFlag = cmtproto.BlockIDFlagAbsent
		}
		request.DecidedLastCommit.Votes = append(request.DecidedLastCommit.Votes, vote)
	}
	result := must(c.app.FinalizeBlock(request))
	must(c.app.Commit())
	c.height, c.now, c.evidence = request.Height, request.Time, nil
	c.hashes[c.height], c.sets[c.height+2] = result.AppHash, c.sets[c.height+1].Copy()
	require.NoError(c, c.sets[c.height+2].UpdateWithChangeSet(must(cmttypes.PB2TM.ValidatorUpdates(result.ValidatorUpdates))))
}

// heartbeats are sent by all whenever the first one's is due.
func (c *chain) heartbeats() (txs [][]byte) {
	if len(c.beating) == 0 {
		return nil
	}
	var due types.QueryValidatorStatusResponse
	c.ask("/changeover.v1.Query/ValidatorStatus", &types.QueryValidatorStatusRequest{Address: valconsOf(c.beating[0])}, &due)
	for _, name := range c.beating {
		if height := due.HeartbeatHeight; height != 0 {
			txs = append(txs, must(types.HeartbeatTx(must(types.NewHeartbeat(keyOf(name), larkspurtest.ChainID, due.PlanId, height, c.hashes[height])))))
		}
	}
	return txs
}

func listOf(names ...string) *types.ListTerms {
	list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 2}}
	for _, name := range names {
		key := types.PublicKey{Ed25519: keyOf(name).PubKey().Bytes()}
		list.Validators = append(list.Validators, types.ListedValidator{PubKey: key, Power: 10, Payee: accountOf(name).String(), Name: name})
	}
	return list
}

// handOver returns the last height that the old set signs, once the new has signed three.
func (c *chain) handOver(terms types.Terms, rules types.Rules, keys ...string) int64 {
	c.do(&types.MsgPlan{Authority: authtypes.NewModuleAddress("gov").String(), Plan: must(types.NewPlan(terms, rules))})
	c.blocks(1)
	c.beating = keys
	var status types.QueryStatusResponse
	for limit := c.height + 100; status.Changeover.Phase != types.PhaseSwitched; c.blocks(1) {
		require.Less(c, c.height, limit, status.Gate)
		status.Reset()
		c.ask("/changeover.v1.Query/Status", &types.QueryStatusRequest{}, &status)
	}
	c.beating = nil
	c.blocks(2)
	return status.Changeover.HandoffHeight
}

func (c *chain) serve() {
	routes := map[string]*rpcserver.RPCFunc{
		"status": rpcserver.NewRPCFunc(func(*rpctypes.Context) (*coretypes.ResultStatus, error) {
			return &coretypes.ResultStatus{NodeInfo: p2p.DefaultNodeInfo{Network: larkspurtest.ChainID}}, nil
		}, ""),
		"abci_query":        rpcserver.NewRPCFunc(c.abciQuery, "path,data,height,prove"),
		"broadcast_tx_sync": rpcserver.NewRPCFunc(c.broadcast, "tx"),
	}
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, routes, cmtlog.NewNopLogger())
	sockets := rpcserver.NewWebsocketManager(routes)
	mux.HandleFunc("/websocket", sockets.WebsocketHandler)
	rpc := httptest.NewServer(mux)
	c.Cleanup(rpc.Close)

	encoding := larkspur.Encoding()
	clientCtx := client.Context{}.WithClient(must(rpchttp.New(rpc.URL, "/websocket"))).WithChainID(larkspurtest.ChainID).
		WithCodec(encoding.Codec).WithInterfaceRegistry(encoding.Codec.InterfaceRegistry()).WithTxConfig(encoding.TxConfig)
	c.app.RegisterTxService(clientCtx)
	cmtservice.RegisterTendermintService(clientCtx, c.app.GRPCQueryRouter(), encoding.Codec.InterfaceRegistry(), c.app.Query)
	server, listener := must(servergrpc.NewGRPCServer(clientCtx, c.app, config.DefaultConfig().GRPC)), must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener) //nolint:errcheck // until it is stopped
	c.Cleanup(server.Stop)

	gateway := api.New(clientCtx, log.NewNopLogger(), server)
	c.app.RegisterAPIRoutes(gateway, config.APIConfig{})
	rest := httptest.NewServer(gateway.GRPCGatewayRouter)
	c.Cleanup(rest.Close)
	c.node = view.Config{RPC: rpc.URL, REST: rest.URL, GRPC: listener.Addr().String(), Log: slog.New(slog.DiscardHandler)}
}

func (c *chain) abciQuery(_ *rpctypes.Context, path string, data cmtbytes.HexBytes, height int64, prove bool) (*coretypes.ResultABCIQuery, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.beforeQuery != nil {
		if err := c.beforeQuery(path); err != nil {
			return nil, err
		}
	}
	response, err := c.app.Query(context.Background(), &abci.RequestQuery{Path: path, Data: data, Height: height, Prove: prove})
	return &coretypes.ResultABCIQuery{Response: *response}, err
}

func (c *chain) broadcast(_ *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sent = append(c.sent, tx)
	return &coretypes.ResultBroadcastTx{Hash: tx.Hash()}, nil
}

func (c *chain) openView(cfg view.Config) string {
	v, listener := must(view.Open(c.Context(), cfg)), must(net.Listen("tcp", "127.0.0.1:0"))
	c.Cleanup(v.Close)
	go v.Serve(c.Context(), listener) //nolint:errcheck // until the test ends
	return "http://" + listener.Addr().String()
}

func (c *chain) page(height int64) Page { return must(PingPub{c.view, height}.Load(c.Context())) }

func names(rows []Row) (names []string) {
	for _, row := range rows {
		names = append(names, row.Name)
	}
	return names
}
