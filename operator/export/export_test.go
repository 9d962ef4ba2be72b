package export

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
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
	tip, err := p.A.Tip(t.Context())
	require.NoError(t, err)
	require.NoError(t, handoff.Complete(t.Context(), p.A, tip, client.Height(), light.DefaultTrustLevel))
	require.Equal(t, second+1, handoff.Next.SignedHeader.Height)
	text, err := handoff.JSON()
	require.NoError(t, err)
	var file struct {
		Updates []struct {
			Height     int64 `json:"height,string"`
			Header     []byte
			Tendermint json.RawMessage
		}
	}
	require.NoError(t, json.Unmarshal(text, &file))

	var heights []int64
	for _, update := range file.Updates {
		var message exported.ClientMessage // as `tx ibc client update` reads it
		require.NoError(t, p.B.App.AppCodec().UnmarshalInterfaceJSON(update.Tendermint, &message))
		msg, err := clienttypes.NewMsgUpdateClient(client.ID, message, p.Link.B.Sender.Address())
		require.NoError(t, err)
		require.Equal(t, update.Header, msg.ClientMessage.Value)
		_, err = p.Link.B.Sender.Submit(t.Context(), msg)
		require.NoError(t, err)
		heights = append(heights, update.Height)
	}
	require.Equal(t, []int64{first, second, second + 1}, heights)
	p.Link.Style = ibcclient.Skip
	require.NoError(t, p.Link.ToB().UpdateClient(t.Context()))
}

// pruned lacks one header, as a stock node lacks all old ones but the handoff's.
type pruned struct {
	ibcclient.RecordedSource
	height int64
}

func (p pruned) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	if height == p.height {
		return nil, fmt.Errorf("no header at %d", height)
	}
	return p.RecordedSource.LightBlock(ctx, height)
}

// recording has the module's records of the sets, and like a node that joined late, nothing else from before a height.
type recording struct {
	*ibcclient.Chain
	joined int64
	kept   []int64
}

func (r recording) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	if height < r.joined && !slices.Contains(r.kept, height) {
		return nil, fmt.Errorf("height %d is not available, lowest height is %d", height, r.joined)
	}
	return r.Chain.LightBlock(ctx, height)
}

func (r recording) Landmarks(context.Context) (landmarks []ibcclient.Landmark, _ error) {
	for _, height := range r.kept {
		landmarks = append(landmarks, ibcclient.Landmark{Height: height})
	}
	return landmarks, nil
}

func (r recording) RecordedValidators(ctx context.Context, height int64) (*cmttypes.ValidatorSet, error) {
	block, err := r.Chain.LightBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	return block.ValidatorSet, nil
}

func TestUpdatesAreExportedFromANodeThatJoinedAfterTheHandoffs(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	const trusted = 2
	first, second := chain.SwapValidators(), chain.SwapValidators()
	tip, err := chain.Tip(t.Context())
	require.NoError(t, err)
	source := recording{chain.Chain, tip.Height, []int64{first, second}}

	handoff, err := Fetch(t.Context(), source, second)
	require.NoError(t, err)
	require.NoError(t, handoff.Complete(t.Context(), source, tip, trusted, light.DefaultTrustLevel))
	var hops [][2]int64
	for _, update := range handoff.Updates {
		hops = append(hops, [2]int64{update.TrustedHeight, update.Height})
	}
	require.Equal(t, [][2]int64{{trusted, first}, {first, second}, {second, tip.Height}}, hops)
}

func TestAClientThatWasLeftAtTheHandoffIsTakenBeyondIt(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	height := chain.SwapValidators()
	chain.WaitBlocks(2)
	tip, err := chain.Tip(t.Context())
	require.NoError(t, err)

	for want, source := range map[int64]ibcclient.RecordedSource{height + 1: chain, tip.Height: pruned{chain, height + 1}} {
		handoff, err := Fetch(t.Context(), source, height)
		require.NoError(t, err)
		require.NoError(t, handoff.Complete(t.Context(), source, tip, height, light.DefaultTrustLevel))
		require.Len(t, handoff.Updates, 1)
		require.Equal(t, [2]int64{height, want}, [2]int64{handoff.Updates[0].TrustedHeight, handoff.Updates[0].Height})
		require.Equal(t, want == height+1, handoff.Next != nil)
	}
}

func TestTheHandoffIsExportedThoughTheNewSetHasMadeNoBlock(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	height := chain.SwapValidators()
	last, err := chain.LightBlock(t.Context(), height)
	require.NoError(t, err)

	handoff, err := Fetch(t.Context(), chain, height)
	require.NoError(t, err)
	require.ErrorIs(t, handoff.Complete(t.Context(), chain, last, height-2, light.DefaultTrustLevel), ErrNotBeyond)
	require.Len(t, handoff.Updates, 1)
	require.Nil(t, handoff.Next)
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

// Nobody sends such a header to the chain, so a stock node loses it.
func TestAPrunedHandoffThatChangedNoValidatorIsPassedOver(t *testing.T) {
	chain := ibcclienttest.Start(t, "larkspur-1")
	height := chain.SwapValidators()
	source := recording{Chain: chain.Chain, joined: height + 3}

	_, err := FetchLatest(t.Context(), source, []int64{height, height + 2})
	require.ErrorContains(t, err, fmt.Sprintf("height %d is not available", height), "the one that did is not passed over")
	source.kept = []int64{height}
	handoff, err := FetchLatest(t.Context(), source, []int64{height, height + 2})
	require.NoError(t, err)
	require.Equal(t, height, handoff.SignedHeader.Height)
}

// spoiler alters a commit's last signature, as an endpoint can unnoticed if a quorum comes before it.
type spoiler struct{ ibcclient.RecordedSource }

func (s spoiler) LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	block, err := s.RecordedSource.LightBlock(ctx, height)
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
