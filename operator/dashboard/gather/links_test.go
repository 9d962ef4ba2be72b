package gather

import (
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	solomachine "github.com/cosmos/ibc-go/v10/modules/light-clients/06-solomachine"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/overview"
)

func TestAPairOfClientsForIBCV2IsALink(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	_, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	pair := ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.Link.A.Sender}, B: ibcclient.End{Chain: p.B.Chain, Sender: p.Link.B.Sender}}
	require.NoError(t, pair.Pair(t.Context(), ibcclient.ClientOptions{}))
	require.NoError(t, p.Link.Pair(t.Context(), ibcclient.ClientOptions{}), "the clients under the connection may carry it too")

	stranger := p.A.NewAccount()
	stray, err := ibcclient.CreateClient(t.Context(), stranger, p.B.Chain, ibcclient.ClientOptions{})
	require.NoError(t, err)
	_, err = stranger.Submit(t.Context(), clientv2.NewMsgRegisterCounterparty(stray, [][]byte{[]byte("ibc"), {}}, pair.B.ClientID, stranger.Address()))
	require.NoError(t, err)
	p.A.WaitBlocks(2)

	handoff := p.A.SwapValidators()
	require.NoError(t, p.Link.ToB().UpdateClient(t.Context()))
	picture := &overview.Picture{Handoffs: []int64{handoff}, Height: handoff}
	New(Network{Chain: p.A.Chain, Links: []*ibcclient.Chain{p.B.Chain}}).addLinks(t.Context(), picture)

	require.Empty(t, picture.Unread)
	states := map[string]overview.LinkState{}
	for _, link := range picture.Links {
		states[link.Route()] = link.State
	}
	require.Equal(t, map[string]overview.LinkState{"connection-0": overview.Following, "07-tendermint-1 (v2)": overview.Behind}, states)
}

func linksOf(t *testing.T, p *ibcclienttest.Pair) []overview.Link {
	picture := &overview.Picture{}
	New(Network{Chain: p.A.Chain, Links: []*ibcclient.Chain{p.B.Chain}}).addLinks(t.Context(), picture)
	require.Empty(t, picture.Unread)
	return picture.Links
}

// So it is with the bridge to Ethereum: a wasm client here, and a contract there.
func TestALinkIsListedThoughOurClientIsOfAnotherType(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	owner := p.A.NewAccount()
	key, err := codectypes.NewAnyWithValue(ibcclienttest.Key(0).PubKey())
	require.NoError(t, err)
	consensus := &solomachine.ConsensusState{PublicKey: key, Timestamp: 1}
	create, err := clienttypes.NewMsgCreateClient(solomachine.NewClientState(1, consensus), consensus, owner.Address())
	require.NoError(t, err)
	_, err = owner.Submit(t.Context(), create, clientv2.NewMsgRegisterCounterparty("06-solomachine-1", [][]byte{{}}, "larkspur-0", owner.Address()))
	require.NoError(t, err)
	p.A.WaitBlocks(2)

	links := linksOf(t, p)
	require.Len(t, links, 2)
	require.Equal(t, overview.Foreign, links[1].State)
	require.Equal(t, "larkspur-0", links[1].TheirID)
}

func TestAClientOfATypeThatItsHostHasBarredIsSeenToBe(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	require.False(t, linksOf(t, p)[0].Theirs.Barred)

	p.B.AtEndBlock(func(ctx sdk.Context) { p.B.App.IBCKeeper.ClientKeeper.SetParams(ctx, clienttypes.NewParams("08-wasm")) })
	p.B.WaitBlocks(2)
	require.Error(t, p.Link.ToB().UpdateClient(t.Context()))
	require.True(t, linksOf(t, p)[0].Theirs.Barred)
}
