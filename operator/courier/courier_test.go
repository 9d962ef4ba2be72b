package courier

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
)

// These tests run whole couriers against real chains, of which A changes hands and B is linked to it.
// The provider's side needs its binary, and is tested in e2e.

const (
	firstClient = "07-tendermint-0" // of each chain of a pair
	fundedKey   = 0
	unfundedKey = 1000
	tick        = 50 * time.Millisecond
)

func endpoints(t *testing.T, chainID string, key int, addresses ...string) ChainConfig {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(path, []byte(hex.EncodeToString(ibcclienttest.Key(key).Key)), 0o600))
	return ChainConfig{ID: chainID, RPC: addresses, GasPrice: "0.001" + ibcclienttest.Denom, KeyFile: path, Clients: []string{firstClient}}
}

func plainConfig(t *testing.T, p *ibcclienttest.Pair, key int) Config {
	return Config{Chain: endpoints(t, p.A.ID(), key, p.A.RPC), Links: []ChainConfig{endpoints(t, p.B.ID(), key, p.B.RPC)}}
}

// naming adds the clients of another link between the pair.
func (c *Config) naming(link *ibcclient.Link) {
	c.Chain.Clients, c.Links[0].Clients = append(c.Chain.Clients, link.A.ClientID), append(c.Links[0].Clients, link.B.ClientID)
}

func start(t *testing.T, cfg Config) (c *Courier, stop func()) {
	c, err := New(cfg, Options{Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { defer close(done); c.Run(ctx) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return c, stop
}

func awaitStatus(t *testing.T, c *Courier, chainID string, wanted func(Status) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.Status(), func(s Status) bool { return s.Chain == chainID && wanted(s) })
	}, ibcclienttest.Patience, tick)
}

func awaitRisk(t *testing.T, c *Courier, chainID string, cause Cause) {
	t.Helper()
	awaitStatus(t, c, chainID, func(s Status) bool { return s.Cause == cause })
}

func clientHeight(t *testing.T, host *ibcclienttest.Chain, id string) int64 {
	client, err := host.Client(t.Context(), id)
	require.NoError(t, err)
	return client.Height()
}

func awaitClientAt(t *testing.T, p *ibcclienttest.Pair, height int64) {
	t.Helper()
	require.Eventually(t, func() bool { return clientHeight(t, p.B, p.Link.B.ClientID) >= height }, ibcclienttest.Patience, tick)
}

// skip is all that a relayer which never bisects can do.
func skip(t *testing.T, p *ibcclienttest.Pair) error {
	direction := p.Link.ToB()
	direction.Style = ibcclient.Skip
	return direction.UpdateClient(t.Context())
}

// silentEndpoint takes connections and never answers.
func silentEndpoint(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

func TestPaysForTheHandoffAndNothingElse(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	stray, err := ibcclient.CreateClient(t.Context(), p.B.NewAccount(), p.A.Chain, ibcclient.ClientOptions{})
	require.NoError(t, err)
	strayHeight := clientHeight(t, p.B, stray)
	payer := sdk.AccAddress(ibcclienttest.Key(fundedKey).PubKey().Address()).String()
	transactions := func() int {
		account, err := authtypes.NewQueryClient(p.B).AccountInfo(t.Context(), &authtypes.QueryAccountInfoRequest{Address: payer})
		require.NoError(t, err)
		return int(account.Info.Sequence)
	}
	settled := func(c *Courier, height int64) {
		awaitStatus(t, c, p.B.ID(), func(s Status) bool { return s.Height == height })
		p.A.WaitBlocks(20)
	}

	c, stop := start(t, plainConfig(t, p, fundedKey))
	settled(c, clientHeight(t, p.B, p.Link.B.ClientID))
	require.Zero(t, transactions())

	handoff := p.A.SwapValidators()
	settled(c, handoff)
	require.Equal(t, 1, transactions())

	stop()
	c, _ = start(t, plainConfig(t, p, fundedKey))
	settled(c, handoff)
	require.Equal(t, 1, transactions(), "a restart costs nothing")
	require.Equal(t, strayHeight, clientHeight(t, p.B, stray), "a client that is not named is nobody's")
	require.NoError(t, skip(t, p))
}

func TestLateCouriersSharingAKeyCrossSeveralHandoffs(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{TrustLevel: twoThirds})
	p.A.SwapValidators()
	last := p.A.SwapValidators()
	require.ErrorIs(t, skip(t, p), ibcclient.ErrNoPath)

	for range 3 {
		start(t, plainConfig(t, p, fundedKey))
	}
	awaitClientAt(t, p, last)
	last = p.A.SwapValidators()
	awaitClientAt(t, p, last)
	require.NoError(t, skip(t, p))
}

func TestOutlastsDeadAndLyingEndpoints(t *testing.T) {
	t.Parallel()
	// Each impostor is a whole chain of the same name, whose every answer is well formed and signed.
	ahead := ibcclienttest.Start(t, "alder-1")
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	behind, falseHost := ibcclienttest.Start(t, p.A.ID()), ibcclienttest.Start(t, p.B.ID())

	for _, impostor := range []*ibcclienttest.Chain{behind, ahead} {
		handoff := p.A.SwapValidators()
		c, stop := start(t, Config{
			Chain: endpoints(t, p.A.ID(), fundedKey, testport.Reserve(t), impostor.RPC, p.A.RPC),
			Links: []ChainConfig{
				endpoints(t, "silent-1", fundedKey, silentEndpoint(t)),
				endpoints(t, "dead-1", fundedKey, testport.Reserve(t)),
				endpoints(t, p.B.ID(), fundedKey, testport.Reserve(t), falseHost.RPC, p.B.RPC),
			},
		})
		awaitClientAt(t, p, handoff)
		awaitRisk(t, c, "dead-1", Unreachable)
		stop()
	}
}

func TestGetsPastAnEndpointThatSwallowsTransactions(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	honest := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.B.RPC})
	var swallowed atomic.Bool
	swallower := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var request rpctypes.RPCRequest
		if json.Unmarshal(body, &request) == nil && request.Method == "broadcast_tx_sync" {
			swallowed.Store(true)
			_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(request.ID, coretypes.ResultBroadcastTx{}))
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		honest.ServeHTTP(w, r)
	}))
	t.Cleanup(swallower.Close)

	// A survey may or may not have moved on from the first endpoint.
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{swallower.URL, swallower.URL, p.B.RPC}
	handoff := p.A.SwapValidators()
	start(t, cfg)
	awaitClientAt(t, p, handoff)
	require.True(t, swallowed.Load())
}

func TestSaysThatItHasNoFundsAndGoesOnOnceItHas(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	c, _ := start(t, plainConfig(t, p, unfundedKey))
	awaitRisk(t, c, p.B.ID(), NoFunds) // before anything is needed
	handoff := p.A.SwapValidators()

	for _, donor := range []*ibcclient.Account{p.A.NewAccount(), p.B.NewAccount()} {
		_, err := donor.Submit(t.Context(), &banktypes.MsgSend{
			FromAddress: donor.Address(),
			ToAddress:   sdk.AccAddress(ibcclienttest.Key(unfundedKey).PubKey().Address()).String(),
			Amount:      sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1_000_000)),
		})
		require.NoError(t, err)
	}
	awaitClientAt(t, p, handoff)
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.Status(), func(s Status) bool { return s.Cause != "" })
	}, ibcclienttest.Patience, tick)
}

func TestRefreshesAndReportsWhatIsBeyondHelp(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	create := func(options ibcclient.ClientOptions) string {
		id, err := ibcclient.CreateClient(t.Context(), p.B.NewAccount(), p.A.Chain, options)
		require.NoError(t, err)
		return id
	}
	frozen, expired := create(ibcclient.ClientOptions{}), create(ibcclient.ClientOptions{TrustingPeriod: time.Minute})
	p.B.AtEndBlock(func(ctx sdk.Context) {
		clients := p.B.App.IBCKeeper.ClientKeeper
		state, _ := clients.GetClientState(ctx, frozen)
		state.(*ibctm.ClientState).FrozenHeight = clienttypes.NewHeight(0, 1)
		clients.SetClientState(ctx, frozen, state)
		state, _ = clients.GetClientState(ctx, expired)
		state.(*ibctm.ClientState).TrustingPeriod = time.Nanosecond
		clients.SetClientState(ctx, expired, state)
	})
	p.B.WaitBlocks(2)

	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].Clients = []string{frozen, expired, p.Link.B.ClientID}
	cfg.Links[0].Refresh, cfg.Chain.Refresh = Duration(time.Second), Duration(time.Second)
	c, _ := start(t, cfg)
	awaitStatus(t, c, p.B.ID(), func(s Status) bool { return s.Cause == Frozen && strings.HasSuffix(s.Subject, frozen) })
	awaitStatus(t, c, p.B.ID(), func(s Status) bool { return s.Cause == Expired && strings.HasSuffix(s.Subject, expired) })
	for range 2 {
		awaitClientAt(t, p, p.A.WaitBlocks(1))
	}
	height := p.B.WaitBlocks(1)
	require.Eventually(t, func() bool { return clientHeight(t, p.A, p.Link.A.ClientID) >= height }, ibcclienttest.Patience, tick,
		"the chain's own client of the link is kept too")
}
