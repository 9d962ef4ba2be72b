package gather

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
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

func TestHowFarAWasmClientHasComeIsRead(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	// Its data, its code's checksum, and the height 1-90.
	state := &codectypes.Any{TypeUrl: "/ibc.lightclients.wasm.v1.ClientState", Value: []byte("\x0a\x02\x1a\x00" + "\x12\x01c" + "\x1a\x04\x08\x01\x10\x5a")}
	answer, err := (&clienttypes.QueryClientStateResponse{ClientState: state}).Marshal()
	require.NoError(t, err)
	endpoint := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request rpctypes.RPCRequest
		if json.NewDecoder(r.Body).Decode(&request) == nil {
			_ = json.NewEncoder(w).Encode(rpctypes.NewRPCSuccessResponse(request.ID, coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: answer}}))
		}
	}))
	t.Cleanup(endpoint.Close)
	host, err := ibcclient.Dial(p.B.ID(), endpoint.URL)
	require.NoError(t, err)

	link, err := New(Network{Chain: p.A.Chain, Links: []*ibcclient.Chain{host}}).readLink(t.Context(), route{p.Link.A.ConnectionID, p.Link.A.ClientID, "08-wasm-3"})
	require.NoError(t, err)
	lacked, _ := link.Lacks(&overview.Picture{Handoffs: []int64{90, 91}, Height: 100})
	require.EqualValues(t, 91, lacked)
}

func TestAClientOfATypeThatItsHostHasBarredIsSeenToBe(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	require.False(t, linksOf(t, p)[0].Theirs.Barred)

	p.B.AtEndBlock(func(ctx sdk.Context) { p.B.App.IBCKeeper.ClientKeeper.SetParams(ctx, clienttypes.NewParams("08-wasm")) })
	p.B.WaitBlocks(2)
	require.Error(t, p.Link.ToB().UpdateClient(t.Context()))
	require.True(t, linksOf(t, p)[0].Theirs.Barred)
}
