package gather

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// A minuteChain has made a block every minute, and is now at block 100.
type minuteChain struct{ now time.Time }

const minuteChainsTip = 100

func (c minuteChain) header(height int64) *cmttypes.Header {
	return &cmttypes.Header{
		ChainID: "alder-1", Height: height, Time: c.now.Add(time.Duration(height-minuteChainsTip) * time.Minute),
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ValidatorsHash: make([]byte, 32), ProposerAddress: make([]byte, 20),
	}
}

// nodeAt starts a node that has reached a height. If that is behind, it serves headers and refuses queries, as ours do.
func (c minuteChain) nodeAt(t *testing.T, tip int64) string {
	status, err := (&types.QueryStatusResponse{Height: tip}).Marshal()
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call rpctypes.RPCRequest
		var params struct {
			Path   string
			Height int64 `json:",string"`
		}
		_ = json.NewDecoder(r.Body).Decode(&call)
		_ = json.Unmarshal(call.Params, &params)
		answer := rpctypes.RPCInternalError(call.ID, errors.New("catching up"))
		switch {
		case call.Method == "status":
			answer = rpctypes.NewRPCSuccessResponse(call.ID, coretypes.ResultStatus{
				NodeInfo: p2p.DefaultNodeInfo{Network: "alder-1", DefaultNodeID: p2p.ID(r.Host)},
				SyncInfo: coretypes.SyncInfo{LatestBlockHeight: tip, LatestBlockTime: c.header(tip).Time},
			})
		case call.Method == "header" && params.Height <= tip:
			answer = rpctypes.NewRPCSuccessResponse(call.ID, coretypes.ResultHeader{Header: c.header(cmp.Or(params.Height, tip))})
		case tip == minuteChainsTip && strings.HasSuffix(params.Path, "/Status"):
			answer = rpctypes.NewRPCSuccessResponse(call.ID, coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: status, Height: tip}})
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func networkOf(t *testing.T, servers ...string) Network {
	chain, err := Dial(t.Context(), servers...)
	require.NoError(t, err)
	return Network{Chain: chain, Servers: servers}
}

func TestANodeThatIsBehindDoesNotMakeTheChainSeemStalled(t *testing.T) {
	c := minuteChain{time.Now()}
	p, err := New(networkOf(t, c.nodeAt(t, 10), c.nodeAt(t, minuteChainsTip))).Glance(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, minuteChainsTip, p.Height)
	require.WithinDuration(t, c.now, p.BlockTime, time.Second)
}

func TestTheBlockOfANodeThatIsFarBehindIsNoAnchor(t *testing.T) {
	c := minuteChain{time.Now()}
	current, behind := c.nodeAt(t, minuteChainsTip), c.nodeAt(t, 10)
	_, err := networkOf(t, current, behind).Anchor(t.Context())
	require.ErrorContains(t, err, behind+" is far behind")

	anchor, err := networkOf(t, current, c.nodeAt(t, minuteChainsTip-1)).Anchor(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, minuteChainsTip-1, anchor.Height)
}
