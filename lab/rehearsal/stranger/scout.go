package stranger

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/wait"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// A scout asks the nodes what any client may, so that forgeries get past the cheap checks.
type scout struct {
	*stranger
	client  *http.Client
	wallets [2]*wallet
	latest  atomic.Pointer[intelligence]
}

type intelligence struct {
	status  changeovertypes.QueryStatusResponse
	height  int64
	appHash []byte // after that height
}

// validators lists the keys of the next set, and of the seated one.
func (i *intelligence) validators() (keys [][]byte) {
	for _, member := range slices.Concat(i.status.Next, i.status.Active) {
		if key := member.PubKey.Ed25519; len(key) == ed25519.PubKeySize {
			keys = append(keys, key)
		}
	}
	return keys
}

// anyValidator invents a key until it knows of one.
func (i *intelligence) anyValidator() []byte {
	if keys := i.validators(); len(keys) > 0 {
		return keys[rand.IntN(len(keys))]
	}
	return noise(ed25519.PubKeySize)
}

func newScout(s *stranger) *scout {
	sc := &scout{stranger: s, client: s.httpClient()}
	for i, key := range s.Keys {
		sc.wallets[i] = newWallet(s.Config, key)
	}
	sc.latest.Store(&intelligence{height: 1, appHash: noise(32)})
	return sc
}

func (s *scout) run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	node := rand.IntN(len(s.Nodes))
	every(ctx, redialPause, func() {
		if s.look(ctx, s.Nodes[node%len(s.Nodes)].RPC) {
			wait.Sleep(ctx, time.Second)
		} else {
			node++
		}
	})
}

func (s *scout) look(ctx context.Context, rpc string) bool {
	var info struct {
		Height  int64  `json:"last_block_height,string"`
		AppHash []byte `json:"last_block_app_hash"`
	}
	var news intelligence
	if !s.ask(ctx, rpc, call("abci_info", ""), &info) || !s.query(ctx, rpc, "/changeover.v1.Query/Status", nil, &news.status) {
		return false
	}
	news.height, news.appHash = info.Height, info.AppHash
	s.latest.Store(&news)
	for _, w := range s.wallets {
		w.refresh(func(path string, request []byte, answer proto.Message) bool {
			return s.query(ctx, rpc, path, request, answer)
		})
	}
	return true
}

func (s *scout) query(ctx context.Context, rpc, path string, request []byte, answer proto.Message) bool {
	var response struct{ Value []byte }
	return s.ask(ctx, rpc, call("abci_query", `"path":%q,"data":"%x"`, path, request), &response) &&
		len(response.Value) > 0 && proto.Unmarshal(response.Value, answer) == nil
}

func (s *scout) ask(ctx context.Context, rpc, request string, response any) bool {
	var text bytes.Buffer
	var answer struct {
		Result struct{ Response json.RawMessage }
	}
	return post(ctx, s.client, rpc, request, &text) == nil &&
		json.Unmarshal(text.Bytes(), &answer) == nil && json.Unmarshal(answer.Result.Response, response) == nil
}
