package failures_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/txindex"
)

var payment = cmttypes.Tx("payment")

// A server has an answer to tx, and perhaps block 6.
type server struct {
	found  *coretypes.ResultTx
	err    string
	block  *cmttypes.Block
	slow   bool
	silent bool
}

func (s server) start(t *testing.T) string {
	ended := t.Context().Done()
	running := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call rpctypes.RPCRequest
		_ = json.NewDecoder(r.Body).Decode(&call)
		if s.silent {
			<-ended
		} else if s.slow {
			time.Sleep(50 * time.Millisecond)
		}
		answer := rpctypes.RPCInternalError(call.ID, errors.New(s.err))
		if call.Method == "tx" && s.found != nil {
			answer = rpctypes.NewRPCSuccessResponse(call.ID, s.found)
		} else if call.Method == "block" && s.block != nil {
			answer = rpctypes.NewRPCSuccessResponse(call.ID, &coretypes.ResultBlock{Block: s.block})
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	t.Cleanup(running.Close)
	return running.URL
}

func sixth(txs ...cmttypes.Tx) *cmttypes.Block {
	block := cmttypes.MakeBlock(6, txs, &cmttypes.Commit{}, nil)
	block.ValidatorsHash, block.ProposerAddress, block.Time = make([]byte, 32), make([]byte, 20), time.Unix(1, 0)
	return block
}

// fateBy asks about blocks 5 to 7. The node has the header of the sixth only at the second try.
func fateBy(t *testing.T, truth *cmttypes.Block, servers ...server) failures.Fate {
	var filled atomic.Bool
	asked := failures.Servers{MayHaveRun: func([]byte) bool { return false }, Header: func(int64) (*cmttypes.Header, error) {
		if !filled.Swap(true) {
			return nil, errors.New("not yet")
		}
		return &truth.Header, nil
	}}
	for _, s := range servers {
		asked.Addresses = append(asked.Addresses, s.start(t))
	}
	asked.Addresses = append(asked.Addresses, asked.Addresses[0]) // which gives it no second voice
	return asked.Ask(t.Context(), cmttypes.Txs{payment}, txindex.Span{First: 5, Last: 7})[payment.Key()]
}

var (
	inTheSixth = &coretypes.ResultTx{Height: 6, Tx: payment}
	searched   = server{err: "not found up to height 9", slow: true}
	joinedLate = server{err: "not found in blocks 8 to 9", slow: true}
)

// The liar is the first, and the quickest.
func TestOneServerCannotHaveAWaitingPaymentTakenForIncluded(t *testing.T) {
	for name, c := range map[string]struct {
		servers []server
		fate    failures.Fate
	}{
		"against two":              {[]server{{found: inTheSixth}, searched, searched}, failures.LeftWaiting},
		"against one":              {[]server{{found: inTheSixth}, searched}, failures.Unknown},
		"with a forged block":      {[]server{{found: inTheSixth, block: sixth(payment)}, searched}, failures.Unknown},
		"with the true block":      {[]server{{found: inTheSixth, block: sixth([]byte("another"))}, searched}, failures.LeftWaiting},
		"without the bytes":        {[]server{{found: &coretypes.ResultTx{Height: 6}}, joinedLate}, failures.Unknown},
		"in a later block":         {[]server{{found: &coretypes.ResultTx{Height: 99, Tx: payment}}, joinedLate}, failures.Unknown},
		"against the node's state": {[]server{{err: "changed nothing in block 6"}, joinedLate}, failures.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, c.fate, fateBy(t, sixth([]byte("another")), c.servers...))
		})
	}
}

func TestOneServerCannotHaveAFailedPaymentTakenForWaiting(t *testing.T) {
	block, liar, pruned := sixth([]byte("another"), payment), server{err: searched.err}, server{found: inTheSixth, slow: true}
	require.Equal(t, failures.Included, fateBy(t, block, liar, pruned, pruned))
	require.Equal(t, failures.Included, fateBy(t, block, liar, server{found: inTheSixth, block: block, slow: true}))
	require.Equal(t, failures.Unknown, fateBy(t, block, liar, pruned))
}

// The liars are the quickest, and show no block, or a forged one.
func TestABlockOutweighsAnyNumberOfServers(t *testing.T) {
	without, with := sixth([]byte("another")), sixth(payment)
	honest := server{err: searched.err, block: without, slow: true}
	require.Equal(t, failures.LeftWaiting, fateBy(t, without, server{found: inTheSixth}, server{found: inTheSixth, block: with}, honest))

	denier := server{err: searched.err, block: without, slow: true}
	require.Equal(t, failures.Included, fateBy(t, with, server{found: inTheSixth, block: with}, denier, denier))
	require.Equal(t, failures.Included, fateBy(t, with, denier, server{found: inTheSixth}, server{found: inTheSixth}), "a forged block refutes nobody")
}

func TestAFailureThatAServerWithholdsInAStallCountsThoughItsBlockIsPruned(t *testing.T) {
	const withheld = "tx (AB) used no sequence in block 6, and for all that this node knows may still take effect"
	block := sixth(payment)
	require.Equal(t, failures.Included, fateBy(t, block, server{err: "catching up: " + withheld + failures.Fingerprint(payment)}))
	require.Equal(t, failures.Unknown, fateBy(t, block, server{err: withheld + failures.Fingerprint([]byte("another"))}))
	require.Equal(t, failures.Unknown, fateBy(t, block, server{err: withheld}))
}

func TestASilentServerIsNotWaitedForOnceMostAgree(t *testing.T) {
	began := time.Now()
	require.Equal(t, failures.LeftWaiting, fateBy(t, sixth(), server{silent: true}, searched, searched))
	require.Less(t, time.Since(began), 15*time.Second)
}

// An honest server that has pruned a block which failed the payment says just the same.
func TestALiarThatNoServerCanContradictIsNotBelieved(t *testing.T) {
	if knownbug.Open(t, "V52") {
		return
	}
	require.NotEqual(t, failures.Included, fateBy(t, sixth([]byte("another")), server{found: inTheSixth}, joinedLate))
}

// Two honest servers that have pruned a block which failed the payment, and one liar, say just the same.
func TestLiarsThatNoBlockCanRefuteDoNotOutvoteAnHonestServer(t *testing.T) {
	if knownbug.Open(t, "V52") {
		return
	}
	require.NotEqual(t, failures.Included, fateBy(t, sixth([]byte("another")), server{found: inTheSixth}, server{found: inTheSixth}, searched))
}
