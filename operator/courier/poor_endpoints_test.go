//go:build slow

package courier

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

const (
	clockDrift, slowBlock = 15 * time.Second, 18 * time.Second
	// dutyLimit is a transfer's usual deadline.
	dutyLimit = 10 * time.Minute
)

// showing is an endpoint that has only the blocks from one height to another. One that is behind takes transactions, and passes them to nobody.
func showing(t *testing.T, chain *ibcclienttest.Chain, held func(tip int64) (first, last int64)) string {
	rpc, err := admit.Dial(chain.RPC)
	require.NoError(t, err)
	return inFrontOf(t, chain.RPC, func(q *question) any {
		const missing = "999999999"
		status, err := rpc.Status(t.Context())
		if err != nil {
			return struct{}{}
		}
		tip := status.SyncInfo.LatestBlockHeight
		first, last := held(tip)
		switch asked, _ := strconv.ParseInt(fmt.Sprint(q.Params["height"]), 10, 64); q.Method {
		case "status":
			status.SyncInfo.EarliestBlockHeight, status.SyncInfo.LatestBlockHeight = first, last
			text, _ := cmtjson.Marshal(status)
			return json.RawMessage(text)
		case "broadcast_tx_sync":
			if last < tip {
				return coretypes.ResultBroadcastTx{}
			}
		case "tx":
			hash, _ := base64.StdEncoding.DecodeString(fmt.Sprint(q.Params["hash"]))
			if tx, err := rpc.Tx(t.Context(), hash, false); err != nil || tx.Height < first || tx.Height > last {
				q.Params["hash"] = make([]byte, len(hash))
			}
		case "tx_search", "block_search":
			q.Params["query"] = fmt.Sprintf("%s AND %s.height>=%d AND %[2]s.height<=%[4]d", q.Params["query"], strings.TrimSuffix(q.Method, "_search"), first, last)
		case "abci_query", "header", "commit", "validators", "block", "block_results":
			if asked == 0 && last < tip {
				q.Params["height"] = strconv.FormatInt(last, 10)
			} else if asked != 0 && (asked < first || asked > last && last < tip) {
				q.Params["height"] = missing
			}
		}
		return nil
	})
}

// refusing is an endpoint behind a proxy that turns some calls away.
func refusing(t *testing.T, chain *ibcclienttest.Chain, status int, admits func() bool) string {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: chain.RPC})
	node.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if admits() {
			node.ServeHTTP(w, r)
		} else {
			w.WriteHeader(status)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

type poorEndpoints struct{ stuck, lagging, pruned, limited, exhausted, flapping string }

// slowDown gives a chain its pace. The lagging endpoint falls two minutes behind, and then keeps up.
func slowDown(t *testing.T, chain *ibcclienttest.Chain, blockTime time.Duration) poorEndpoints {
	chain.KeepAllStates()
	now, began := chain.WaitBlocks(3)-1, time.Now()
	chain.SetBlockTime(blockTime)
	return poorEndpoints{
		stuck:     showing(t, chain, func(int64) (int64, int64) { return 1, now }),
		lagging:   showing(t, chain, func(tip int64) (int64, int64) { return 1, max(now, tip-int64(2*time.Minute/blockTime)) }),
		pruned:    showing(t, chain, func(tip int64) (int64, int64) { return tip - 1, tip }),
		limited:   refusing(t, chain, http.StatusTooManyRequests, rate.NewLimiter(5, 10).Allow),
		exhausted: refusing(t, chain, http.StatusTooManyRequests, func() bool { return false }),
		flapping:  refusing(t, chain, http.StatusBadGateway, func() bool { return time.Since(began)%(7*time.Second) < 3*time.Second }),
	}
}

// slowLink has a counterparty whose blocks are slower than the clients' clock drift. Nobody relays on it.
type slowLink struct {
	*ibcclienttest.Pair
	a, b    poorEndpoints
	channel ibcclient.Channel
}

func startSlowLink(t *testing.T) slowLink {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{MaxClockDrift: clockDrift})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	return slowLink{p, slowDown(t, p.A, time.Second), slowDown(t, p.B, slowBlock), channel}
}

func (l slowLink) courierOn(t *testing.T, ofA, ofB []string) *Courier {
	cfg := rescueConfig(t, l.Pair, fundedKey)
	cfg.Chain.RPC, cfg.Links[0].RPC, cfg.RescueAfter = ofA, ofB, 0
	c, _ := start(t, cfg)
	return c
}

// makeWork sends transfers each way, and has A change hands. What it returns says how much of that a courier has seen to.
func (l slowLink) makeWork(t *testing.T) (crossed, settled func() bool) {
	const transfers = 40
	alice, bob := l.A.NewAccount(), l.B.NewAccount()
	transfer(t, bob, l.channel.B, transfers, dutyLimit)
	transfer(t, alice, l.channel.A, transfers, dutyLimit)
	handoff := l.A.SwapValidators()
	crossed = func() bool { return clientHeight(t, l.B, firstClient) >= handoff }
	return crossed, func() bool {
		return l.A.Uncleared(l.channel.A)+l.B.Uncleared(l.channel.B) == 0 &&
			l.B.Balance(alice.Address(), ibcclienttest.Voucher(l.channel.B))+l.A.Balance(bob.Address(), ibcclienttest.Voucher(l.channel.A)) == 2*transfers
	}
}

func atRisk(c *Courier) bool {
	return slices.ContainsFunc(c.Status(), func(s Status) bool { return s.Cause != "" })
}

func within(t *testing.T, limit time.Duration, what string, done func() bool) {
	t.Helper()
	began := time.Now()
	require.Eventually(t, done, limit, time.Second, what)
	t.Logf("%s after %s", what, time.Since(began).Round(time.Second))
}

func TestALinkIsKeptThroughPoorEndpoints(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(slowLink) (ofA, ofB []string){
		"of every kind, and a good one": func(l slowLink) ([]string, []string) {
			return []string{l.a.stuck, l.a.lagging, l.a.pruned, l.a.limited, l.a.flapping, l.A.RPC}, []string{l.B.RPC, l.b.flapping, l.b.limited, l.b.pruned, l.b.lagging, l.b.stuck}
		},
		"that lag, in opposite orders": func(l slowLink) ([]string, []string) {
			return []string{l.a.lagging, l.A.RPC}, []string{l.B.RPC, l.b.lagging}
		},
		"that are of no use, and a good one": func(l slowLink) ([]string, []string) {
			return []string{l.a.exhausted, l.a.stuck, l.a.lagging, l.A.RPC}, []string{l.b.lagging, l.B.RPC, l.b.stuck, l.b.exhausted}
		},
		"that allow five calls a second": func(l slowLink) ([]string, []string) { return []string{l.a.limited}, []string{l.b.limited} },
	} {
		t.Run(name, func(t *testing.T) {
			l := startSlowLink(t)
			ofA, ofB := choose(l)
			c := l.courierOn(t, ofA, ofB)
			crossed, settled := l.makeWork(t)
			within(t, dutyLimit/2, "the handoff's header was delivered", crossed)
			within(t, dutyLimit, "every transfer arrived, and was acknowledged", settled)
			within(t, 2*time.Minute, "no risk was left", func() bool { return !atRisk(c) })
		})
	}
}

func TestWithOnlyPoorEndpointsARiskShowsUntilAGoodOneReturns(t *testing.T) {
	t.Parallel()
	for _, side := range []string{"the chain", "the counterparty"} {
		t.Run("of "+side, func(t *testing.T) {
			l := startSlowLink(t)
			var down atomic.Bool
			poor := func(chain *ibcclienttest.Chain, e poorEndpoints) []string {
				return []string{refusing(t, chain, http.StatusBadGateway, func() bool { return !down.Load() }), e.stuck, e.exhausted}
			}
			ofA, ofB := poor(l.A, l.a), []string{l.B.RPC}
			if side != "the chain" {
				ofA, ofB = []string{l.A.RPC}, poor(l.B, l.b)
			}
			c := l.courierOn(t, ofA, ofB)
			require.Never(t, func() bool { return atRisk(c) }, time.Minute, time.Second, "a risk was shown beside a good endpoint")

			down.Store(true)
			within(t, time.Minute, "a risk was shown", func() bool { return atRisk(c) })
			crossed, settled := l.makeWork(t)
			require.Never(t, func() bool { return !atRisk(c) }, time.Minute, time.Second/10, "the risk passed with no good endpoint")
			require.False(t, crossed())

			down.Store(false)
			within(t, dutyLimit/2, "the handoff's header was delivered", crossed)
			within(t, dutyLimit, "every transfer arrived, and was acknowledged", settled)
			within(t, 2*time.Minute, "no risk was left", func() bool { return !atRisk(c) })
		})
	}
}
