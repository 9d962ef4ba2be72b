package ibcclient_test

import (
	"testing"

	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// The rule that the whole project turns on, against the stock client on a running chain.
func TestSkipAcrossAHandoffIsRefusedUntilLHasLanded(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	followed, host := ibcclienttest.Start(t, "alder-1"), ibcclienttest.Start(t, "birch-1")
	sender := host.NewAccount()
	id, err := ibcclient.CreateClient(ctx, sender, followed.Chain, ibcclient.ClientOptions{})
	require.NoError(t, err)
	read := func() *ibcclient.Client {
		client, err := host.Client(ctx, id)
		require.NoError(t, err)
		return client
	}
	// offer submits a header with no check of ours in the way, not even a simulation.
	offer := func(height int64) error {
		trust, err := read().Trust(ctx, followed)
		require.NoError(t, err)
		block, err := followed.LightBlock(ctx, height)
		require.NoError(t, err)
		update, err := ibcclient.Hop{From: trust, To: block}.Update(id, sender.Address())
		require.NoError(t, err)
		_, err = sender.SubmitWithGas(ctx, 1_000_000, update)
		require.Equal(t, trust.Reaches(block), err == nil, "our rule and the client's differ at height %d: %v", height, err)
		return err
	}

	followed.WaitBlocks(3)
	handoff := followed.SwapValidators()
	tip := followed.WaitBlocks(5)
	before := read()

	require.ErrorContains(t, offer(handoff+1), "cant trust new val set")
	require.ErrorContains(t, offer(tip), "cant trust new val set")
	require.Equal(t, before, read(), "a refused skip changes nothing")

	require.NoError(t, offer(handoff-1))
	require.Error(t, offer(handoff+1), "not even the block before L will do")

	require.NoError(t, offer(handoff))
	require.NoError(t, offer(tip))
	require.Equal(t, tip, read().Height())
}

func TestBisectingCrossesTwoHandoffsWhereSkippingCannot(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{TrustLevel: ibctm.Fraction{Numerator: 2, Denominator: 3}})
	p.A.SwapValidators()
	last := p.A.SwapValidators()

	skipper := p.Rival()
	skipper.Style = ibcclient.Skip
	require.ErrorIs(t, skipper.ToB().UpdateClient(ctx), ibcclient.ErrNoPath)

	_, updates, err := p.Link.ToB().Anchor(ctx, 0)
	require.NoError(t, err)
	require.Len(t, updates, 3)
	require.NoError(t, p.Link.ToB().UpdateClient(ctx))
	client, err := p.B.Client(ctx, p.Link.B.ClientID)
	require.NoError(t, err)
	require.Greater(t, client.Height(), last)

	p.A.WaitBlocks(2)
	require.NoError(t, skipper.ToB().UpdateClient(ctx), "one relayer that bisects frees all the others")

	ids, err := p.B.ClientsOf(ctx, p.A.ID())
	require.NoError(t, err)
	require.Equal(t, []string{client.ID}, ids)
	ids, err = p.B.ClientsOf(ctx, "another-1")
	require.NoError(t, err)
	require.Empty(t, ids)
}

func TestALongPathTakesSeveralTransactions(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	var last int64
	for range 6 {
		last = p.A.SwapValidators()
	}
	_, updates, err := p.Link.ToB().Anchor(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, updates, 3, "four of the seven headers have gone ahead")
	_, err = p.Link.B.Sender.Submit(t.Context(), updates...)
	require.NoError(t, err)
	client, err := p.B.Client(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	require.Greater(t, client.Height(), last)
}
