package export

import (
	"context"
	"testing"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestTheUpdatesTakeAClientAcrossAnEarlierChangeOfSetToo(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	client, err := p.B.Client(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	first, second := p.A.SwapValidators(), p.A.SwapValidators()

	handoff, err := Fetch(t.Context(), p.A, second)
	require.NoError(t, err)
	require.NoError(t, handoff.AddUpdates(t.Context(), p.A, client.Height(), light.DefaultTrustLevel))

	var heights []int64
	for _, update := range handoff.Updates {
		var header ibctm.Header
		require.NoError(t, header.Unmarshal(update.Header))
		msg, err := clienttypes.NewMsgUpdateClient(client.ID, &header, p.Link.B.Sender.Address())
		require.NoError(t, err)
		_, err = p.Link.B.Sender.Submit(t.Context(), msg)
		require.NoError(t, err)
		heights = append(heights, update.Height)
	}
	require.Equal(t, []int64{first, second}, heights)
	p.Link.Style = ibcclient.Skip
	require.NoError(t, p.Link.ToB().UpdateClient(t.Context()))
}

// A list that is amended for its pay alone has a handoff too, which any client can skip.
func TestAHandoffThatChangedNoValidatorIsPassedOver(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	height := chain.SwapValidators()

	handoff, err := FetchLatest(t.Context(), chain, []int64{height, height + 2})
	require.NoError(t, err)
	require.Equal(t, height, handoff.SignedHeader.Height)
	_, err = FetchLatest(t.Context(), chain, []int64{height + 2})
	require.ErrorIs(t, err, ErrNoChange)
}

// spoiler alters a commit's last signature, as an endpoint can unnoticed if a quorum comes before it.
type spoiler struct{ ibcclient.Source }

func (s spoiler) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	block, err := s.Source.LightBlock(ctx, height)
	if err == nil {
		block.Commit.Signatures[len(block.Commit.Signatures)-1].Signature[0]++
	}
	return block, err
}

func TestWhatIsNoSoundHandoffIsNotExported(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	height := chain.SwapValidators()

	_, err := Fetch(t.Context(), chain, height+1)
	require.ErrorContains(t, err, "changes no validator")
	_, err = Fetch(t.Context(), spoiler{chain}, height)
	require.ErrorContains(t, err, "wrong signature")
}
