package courier

import (
	"log/slog"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func newFeed(config ChainConfig, statusBoard *statusBoard) (*feed, error) {
	chain, err := ibcclient.Dial(config.ID, config.RPC...)
	if err != nil {
		return nil, err
	}
	return feedOf(chain, statusBoard), nil
}

// updaterOf is the updater of B's client, in a courier that does not run, and a way to have it visit A's tip.
func updaterOf(t *testing.T, cfg Config) (_ *clientUpdater, visit func() Risk) {
	c, err := New(cfg, Options{Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	require.NoError(t, err)
	hosts, err := dialAll(cfg, func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	tips, err := newFeed(cfg.Chain, c.statusBoard)
	require.NoError(t, err)
	k := &clientUpdater{link: c.link(hosts[1], tips), id: firstClient, line: c.statusBoard.line("", "")}
	return k, func() Risk {
		tip, err := tips.chain.Tip(t.Context())
		require.NoError(t, err)
		k.visit(t.Context(), view{tip: tip})
		return k.line.status.Risk
	}
}

// giveTurnTo begins a new turn of one of the host's endpoints.
func (k *clientUpdater) giveTurnTo(t *testing.T, endpoint int) {
	for k.turns.End(); k.host.chain.Order(k.turns.Begin(t.Context(), k.host.chain))[0] != endpoint; {
		k.turns.End()
	}
}

// stuckAt is an endpoint that has no block after a height, and goes on answering.
func stuckAt(t *testing.T, node string, height int64) string {
	return inFrontOf(t, node, func(q *question) any {
		q.asOf(height)
		return nil
	})
}

// stuckBeforeExpiry is an endpoint of B that stopped when its client was fresh, a trusting period ago. B's own client is alive.
func stuckBeforeExpiry(t *testing.T, p *ibcclienttest.Pair) string {
	const period = 2 * time.Second
	p.B.KeepAllStates()
	client, err := p.B.Client(t.Context(), firstClient)
	require.NoError(t, err)
	keeper, brief, fresh := p.B.App.IBCKeeper.ClientKeeper, *client.State, *client.Consensus
	var stopped int64
	p.B.AtEndBlock(func(ctx sdk.Context) {
		stopped, brief.TrustingPeriod, fresh.Timestamp = ctx.BlockHeight(), period, ctx.BlockTime()
		keeper.SetClientState(ctx, firstClient, &brief)
		keeper.SetClientConsensusState(ctx, firstClient, brief.LatestHeight, &fresh)
	})
	p.B.AtEndBlock(func(ctx sdk.Context) { keeper.SetClientState(ctx, firstClient, client.State) })
	time.Sleep(period)
	p.B.WaitBlocks(3)
	return stuckAt(t, p.B.RPC, stopped)
}

func TestAStuckEndpointDoesNotHideThatAClientIsExpiring(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{stuckBeforeExpiry(t, p)}
	k, visit := updaterOf(t, cfg)
	k.survey(t.Context())
	require.Equal(t, Expiring, visit().Cause)
}

func TestAStuckSpareRaisesNoAlarmForALiveClient(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{p.B.RPC, stuckBeforeExpiry(t, p)}
	k, visit := updaterOf(t, cfg)
	for turn := range 3 {
		k.giveTurnTo(t, turn%2)
		if k.survey(t.Context()); turn == 1 {
			k.read = time.Time{} // a reading falls due in the spare's turn
		}
		require.Zero(t, visit(), "turn %d", turn)
	}
}

func TestAStuckSpareDoesNotHaveAHeaderPaidForAgain(t *testing.T) {
	t.Parallel()
	p := &ibcclienttest.Pair{A: ibcclienttest.Start(t, "alder-1"), B: ibcclienttest.StartBehind(t, "birch-2", stillAfter)}
	p.Link = &ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.A.NewAccount()}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.B.NewAccount()}}
	require.NoError(t, p.Link.Connect(t.Context(), ibcclient.ClientOptions{}))
	p.B.KeepAllStates()
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{p.B.RPC, stuckAt(t, p.B.RPC, p.B.WaitBlocks(2)-1)}
	p.A.SwapValidators()
	p.A.WaitBlocks(3)
	k, visit := updaterOf(t, cfg)
	for _, endpoint := range []int{0, 0, 1, 0, 1} {
		k.giveTurnTo(t, endpoint)
		k.read = time.Time{}
		require.Zero(t, visit())
	}
	account, err := authtypes.NewQueryClient(p.B).AccountInfo(t.Context(), &authtypes.QueryAccountInfoRequest{Address: addressOf(fundedKey)})
	require.NoError(t, err)
	require.EqualValues(t, 1, account.Info.Sequence, "updates paid for")
}

// B's last block is always older than its client's clock drift, as it is when blocks are slower than that.
func TestAHostWhoseLastBlockIsOlderThanTheDriftIsServed(t *testing.T) {
	t.Parallel()
	p := &ibcclienttest.Pair{A: ibcclienttest.Start(t, "alder-1"), B: ibcclienttest.StartBehind(t, "birch-2", 2*time.Second)}
	p.A.KeepAllStates()
	p.Link = &ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.A.NewAccount()}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.B.NewAccount()}}
	require.NoError(t, p.Link.Connect(t.Context(), ibcclient.ClientOptions{}))
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	client, err := p.B.Client(t.Context(), firstClient)
	require.NoError(t, err)
	client.State.MaxClockDrift = time.Millisecond
	p.B.AtEndBlock(func(ctx sdk.Context) { p.B.App.IBCKeeper.ClientKeeper.SetClientState(ctx, firstClient, client.State) })

	t.Run("its client is refreshed", func(t *testing.T) {
		cfg := plainConfig(t, p, fundedKey)
		cfg.Links[0].Refresh = Duration(time.Second)
		start(t, cfg)
		awaitClientAt(t, p, client.Height()+1)
	})
	t.Run("a packet is carried to it", func(t *testing.T) {
		alice := p.A.NewAccount()
		transfer(t, alice, channel.A, 1, time.Hour)
		start(t, rescueConfig(t, p, fundedKey))
		require.Eventually(t, func() bool { return p.B.Balance(alice.Address(), ibcclienttest.Voucher(channel.B)) == 1 }, ibcclienttest.Patience, tick)
	})
}
