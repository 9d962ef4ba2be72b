package courier

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

// severalCycles is how long the endpoints may take to have had all their turns a few times.
const severalCycles = 3 * time.Minute

// hidingPackets answers truly, but that no packet waits.
func hidingPackets(t *testing.T, node string) string {
	return inFrontOf(t, node, func(q *question) any {
		if path := fmt.Sprint(q.Params["path"]); strings.HasSuffix(path, "/PacketCommitments") || strings.HasSuffix(path, "/UnreceivedPackets") {
			return queryResult(nil)
		}
		return nil
	})
}

// slowly takes so long over each answer of another endpoint.
func slowly(t *testing.T, endpoint string, delay time.Duration) string {
	return inFrontOf(t, strings.TrimPrefix(endpoint, "http://"), func(*question) any {
		wait.Sleep(t.Context(), delay)
		return nil
	})
}

// rescues has a courier deliver transfers from A, through these endpoints of each chain.
func rescues(t *testing.T, transfers int, through func(*ibcclienttest.Pair) (ofA, ofB []string)) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.A.KeepAllStates()
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, cfg := p.A.NewAccount(), rescueConfig(t, p, fundedKey)
	transfer(t, alice, channel.A, transfers, time.Hour)
	cfg.Chain.RPC, cfg.Links[0].RPC = through(p)
	start(t, cfg)
	require.Eventually(t, func() bool { return int(p.B.Balance(alice.Address(), ibcclienttest.Voucher(channel.B))) == transfers }, severalCycles, tick, "never carried")
}

func TestTheHonestEndpointsOfTwoChainsArePaired(t *testing.T) {
	rescues(t, 1, func(p *ibcclienttest.Pair) (ofA, ofB []string) {
		return []string{p.A.RPC, hidingPackets(t, p.A.RPC)}, []string{hidingPackets(t, p.B.RPC), p.B.RPC}
	})
}

func TestAFalseHeightInASearchDoesNotStopRescue(t *testing.T) {
	rescues(t, 10, func(p *ibcclienttest.Pair) (ofA, ofB []string) {
		liar := inFrontOf(t, p.A.RPC, func(q *question) any {
			switch {
			case q.Method != "tx_search":
				return nil
			case strings.Contains(fmt.Sprint(q.Params["query"]), "tx.height"):
				time.Sleep(tick)
				return json.RawMessage(`{"txs": [], "total_count": "0"}`)
			}
			return json.RawMessage(fmt.Sprintf(`{"txs": [{"height": "%d", "tx_result": {}}], "total_count": "1"}`, math.MaxInt64))
		})
		return []string{liar, p.A.RPC}, []string{p.B.RPC}
	})
}

func TestASlowEndpointIsHeardBesideAQuickLiar(t *testing.T) {
	rescues(t, 1, func(p *ibcclienttest.Pair) (ofA, ofB []string) {
		return []string{hidingPackets(t, p.A.RPC), slowly(t, p.A.RPC, 1600*time.Millisecond)}, []string{p.B.RPC}
	})
}

// The slow endpoints are of no use, and their turns would add up to a quarter of an hour.
func TestRescueDoesNotWaitForSlowEndpoints(t *testing.T) {
	rescues(t, 1, func(p *ibcclienttest.Pair) (ofA, ofB []string) {
		return append(slices.Repeat([]string{slowly(t, hidingPackets(t, p.A.RPC), 7*time.Second)}, 24), p.A.RPC), []string{p.B.RPC}
	})
}

// Between any two of the updater's visits, other work asks something that only the liar answers.
func TestAnEndpointThatAnswersWhatOthersRefuseCannotHideAClient(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	var honestAsked atomic.Int64
	honest := inFrontOf(t, p.B.RPC, func(q *question) any {
		if q.Params["path"] == "/ibc.core.client.v1.Query/ClientState" {
			honestAsked.Add(1)
		}
		return nil
	})
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{endpointWith(t, p.B.RPC, types.Changeover{}), honest} // these chains lack the module
	k, visit := updaterOf(t, cfg)
	require.Eventually(t, func() bool {
		k.survey(t.Context())
		honestBefore := honestAsked.Load()
		_, _ = readHistory(t.Context(), k.host.chain)
		k.read = time.Time{}
		visit()
		return honestAsked.Load() > honestBefore
	}, ibcclienttest.Patience, time.Second, "the honest endpoint was never asked for the client")
}

// The endpoint calls one true block a handoff, again and again, or each of many blocks once.
func TestALongHistoryDoesNotHoldUpTheFeed(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	const entries = 12
	chain.WaitBlocks(entries + 2)
	for name, step := range map[string]int64{"one height": 0, "many heights": 1} {
		var history types.QueryHistoryResponse
		for i := range int64(entries) {
			history.Changeovers = append(history.Changeovers, types.Changeover{HandoffHeight: 2 + i*step})
		}
		madeUp, err := history.Marshal()
		require.NoError(t, err)
		var fetched atomic.Int64
		liar := inFrontOf(t, chain.RPC, func(q *question) any {
			if q.Params["path"] == "/changeover.v1.Query/History" {
				return queryResult(madeUp)
			}
			if q.Method == "commit" && q.Params["height"] != nil {
				fetched.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		})
		f, err := newFeed(ChainConfig{ID: chain.ID(), RPC: []string{liar, chain.RPC}}, &statusBoard{log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		f.changesHands = true
		require.NoError(t, f.poll(t.Context()))
		require.LessOrEqual(t, fetched.Load(), 1+entries/4*step, name)
		if step > 0 {
			require.EqualValues(t, 1, f.chain.Preferred(), "the feed stays with an endpoint that has held it up")
		}
	}
}

func TestTheFeedPassesOverAnEndpointThatIsBehind(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	old := node.WaitBlocks(2) - 1
	node.WaitBlocks(2)
	chain, err := ibcclient.Dial(node.ID(), stuckAt(t, node.RPC, old), node.RPC)
	require.NoError(t, err)
	f := feedOf(chain, &statusBoard{log: slog.New(slog.DiscardHandler)})
	chain.SetBehind(0, true)
	require.NoError(t, f.poll(t.Context()))
	v, _ := f.latest()
	require.Greater(t, v.tip.Height, old)
}

func TestTheFeedFindsAHandoffThatItsEndpointLeavesOut(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "B151", "the handoff stayed hidden") {
		return
	}
	node := ibcclienttest.Start(t, "alder-1")
	handoff := types.Changeover{Phase: types.PhaseSwitched, HandoffHeight: node.SwapValidators()}
	node.WaitBlocks(2)
	rpc := []string{endpointWith(t, node.RPC, types.Changeover{}), endpointWith(t, node.RPC, handoff)}
	f, err := newFeed(ChainConfig{ID: node.ID(), RPC: rpc}, &statusBoard{log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	f.changesHands = true
	for range 2 * len(rpc) {
		f.chain.Leave(1) // a slow host must not take the liar's place away
		node.WaitBlocks(1)
		require.NoError(t, f.poll(t.Context()))
	}
	v, _ := f.latest()
	require.NotEmpty(t, v.handoffs, "the handoff stayed hidden")
}

func TestASequenceOfTheWrongLengthCausesNoPanic(t *testing.T) {
	require.ErrorContains(t, new(providerRelayer).awaitPackets(t.Context(), "channel-0", []byte{1}), "malformed")
}

func TestAnEndpointCannotFillTheMemoryWithAList(t *testing.T) {
	t.Parallel()
	field := func(number byte, value []byte) []byte {
		length := []byte{byte(len(value)) | 0x80, byte(len(value)>>7) | 0x80, byte(len(value)>>14) | 0x80, byte(len(value) >> 21)}
		return append(append([]byte{number<<3 | 2}, length...), value...)
	}
	empty := func(number byte, count int) []byte { return bytes.Repeat([]byte{number<<3 | 2, 0}, count) }
	for name, page := range map[string][]byte{
		"a million channels":       empty(1, 1_000_000),
		"more than were asked for": empty(1, 10_000),
		"a million hops":           field(1, empty(4, 1_000_000)),
		"long names":               field(1, field(5, make([]byte, 8<<20))),
	} {
		var pages atomic.Int64
		chain, err := ibcclient.Dial("alder-1", inFrontOf(t, "", func(*question) any {
			if pages.Add(1) > 8 {
				return queryResult(nil)
			}
			return queryResult(append(field(2, field(1, []byte("more"))), page...))
		}))
		require.NoError(t, err)
		_, err = chain.Channels(t.Context(), "connection-0")
		require.ErrorContains(t, err, "too large", name)
	}
}
