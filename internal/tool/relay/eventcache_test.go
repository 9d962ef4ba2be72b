package relay

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/testing/testport"
)

// acknowledging is an endpoint that answers every search with one transaction, in which two packets got this acknowledgement.
func acknowledging(t *testing.T, ack string) string {
	found := map[string]any{"total_count": "1", "txs": []any{map[string]any{"height": "5", "tx_result": acknowledged(ack)}}}
	return answering(t, func(string, int64) any { return found })
}

// neverIndexed is an endpoint that has that transaction, with the true acknowledgement, in the results of block 5, but not in its index.
func neverIndexed(t *testing.T, oldestState int64) string {
	return answering(t, withoutIndex(oldestState))
}

func withoutIndex(oldestState int64) func(method string, height int64) any {
	header := map[string]any{
		"version": map[string]any{"block": "11"}, "chain_id": "alder-1", "height": fmt.Sprint(oldestState + 20),
		"validators_hash": strings.Repeat("01", 32), "proposer_address": strings.Repeat("01", 20),
	}
	return func(method string, height int64) any {
		switch {
		case method == "header":
			return map[string]any{"header": header}
		case method == "abci_query" && height >= max(5, oldestState):
			return map[string]any{"response": map[string]any{"value": []byte("a commitment")}}
		case method == "block_results" && height == 5:
			return map[string]any{"txs_results": []any{acknowledged("true")}}
		}
		return map[string]any{}
	}
}

func acknowledged(ack string) any {
	var events []any
	for _, sequence := range []string{"1", "2"} {
		events = append(events, eventOf(channeltypes.EventTypeWriteAck, map[string]string{
			channeltypes.AttributeKeySequence: sequence, channeltypes.AttributeKeyDataHex: "01", channeltypes.AttributeKeyAckHex: hex.EncodeToString([]byte(ack)),
			channeltypes.AttributeKeyTimeoutHeight: "1-5", channeltypes.AttributeKeyTimeoutTimestamp: "5",
			channeltypes.AttributeKeySrcPort: "transfer", channeltypes.AttributeKeySrcChannel: "channel-0",
			channeltypes.AttributeKeyDstPort: "transfer", channeltypes.AttributeKeyDstChannel: "channel-1",
		})[0])
	}
	return map[string]any{"events": events}
}

func answering(t *testing.T, result func(method string, height int64) any) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID     json.RawMessage
			Method string
			Params struct {
				Height int64 `json:",string"`
			}
		}
		if json.NewDecoder(r.Body).Decode(&call) == nil {
			_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": result(call.Method, call.Params.Height)})
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// It is always the liar's turn, and it repeats the forgery with whatever else it is asked.
func TestAnEventThatHasFailedIsSoughtOfEachEndpointInTurn(t *testing.T) {
	t.Parallel()
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), testport.Reserve(t), acknowledging(t, "true"))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	failures := 0
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "it is no longer sought")
		chain.Leave(2)
		_, err := cache.search(t.Context(), l.ackOnFrom(2), l.from)
		require.NoError(t, err)
		known, _ := cache.fetch(t.Context(), l.from, l.ackOnFrom, []uint64{1}, func(packet) bool { return true }, nil)
		switch p, found := known(1); {
		case found && string(p.ack) == "true":
			return
		case found:
			failures++
			require.LessOrEqual(t, failures, chain.Endpoints(), "the forgery is tried again and again")
			cache.forget(l.ackOnFrom(1))
		}
	}
}

// The liar is preferred, and each of its forgeries ends the backing off after which the state is otherwise searched.
func TestAnEventThatHasFailedIsSoughtInTheStateOfAnEndpointThatNeverIndexedIt(t *testing.T) {
	t.Parallel()
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), neverIndexed(t, 1))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	for _, key := range []eventKey{l.ackOnFrom(1), l.ackOnFrom(2)} { // neither waits for the other
		for turn := 0; string(cache.entry(key).ack) != "true"; turn++ {
			require.Less(t, turn, chain.Endpoints(), "the honest endpoint has had its turn")
			cache.forget(key)
			chain.Leave(1)
			_, _ = cache.search(t.Context(), key, l.from)
		}
	}
}

func TestAnEventThatHasFailedIsSoughtBelowTheOldestStateOfAnEndpointThatNeverIndexedIt(t *testing.T) {
	t.Parallel()
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), neverIndexed(t, 10))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	key := l.ackOnFrom(1)
	for turn := 0; string(cache.entry(key).ack) != "true"; turn++ {
		require.Less(t, turn, 10*chain.Endpoints(), "the honest endpoint has had many turns")
		if cache.entry(key).found {
			cache.forget(key)
		}
		_, _ = cache.search(t.Context(), key, l.from)
	}
}

// The block is more than one turn's reading below the oldest state, and between turns the forgery comes again.
func TestASearchOfAnEndpointsOlderBlocksGoesOnFromTurnToTurn(t *testing.T) {
	t.Parallel()
	const oldestState = sweepStep + 50
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), neverIndexed(t, oldestState))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	turnsToFind := func(key eventKey) (turns int) {
		for cache.forget(key); string(cache.entry(key).ack) != "true"; turns++ {
			require.Less(t, turns, oldestState*chain.Endpoints(), "each of the honest endpoint's turns reads at least a block")
			cache.forget(key)
			_, _ = cache.search(t.Context(), key, l.from)
		}
		return turns
	}
	turnsToFind(l.ackOnFrom(1))
	turnsToFind(l.ackOnFrom(2)) // though a search has been past its block
	require.LessOrEqual(t, turnsToFind(l.ackOnFrom(1)), chain.Endpoints(), "the true one was said to fail too, and its block was forgotten")
}

// A forged send is never tried, since it does not fit its commitment. Whichever endpoint is preferred, only the liar's index has an answer.
func TestAnEventThatDoesNotFitIsSoughtOfAnEndpointThatNeverIndexedIt(t *testing.T) {
	t.Parallel()
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), neverIndexed(t, 10))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	require.Eventually(t, func() bool {
		chain.Leave(0)
		known, _ := cache.fetch(t.Context(), l.from, l.ackOnFrom, []uint64{1, 2}, func(p packet) bool { return string(p.ack) == "true" }, nil)
		_, first := known(1)
		_, second := known(2)
		return first && second
	}, time.Minute, 10*time.Millisecond)
}

// The endpoint's history begins with the event's block, which it fails to give the first time.
func TestABlockThatCouldNotBeReadOnceIsReadAgain(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	honest := answering(t, func(method string, height int64) any {
		if method == "block_results" && (height < 5 || !asked.Swap(true)) {
			return "no results"
		}
		return withoutIndex(1)(method, height)
	})
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), honest)
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	key := l.ackOnFrom(1)
	for turns := 0; string(cache.entry(key).ack) != "true"; turns++ {
		require.Less(t, turns, 10*chain.Endpoints())
		cache.forget(key)
		_, _ = cache.search(t.Context(), key, l.from)
	}
}

func TestASearchGetsPastABlockThatCanNeverBeRead(t *testing.T) {
	t.Parallel()
	honest := answering(t, func(method string, height int64) any {
		if method == "block_results" && height == 8 {
			return "too large"
		}
		return withoutIndex(10)(method, height)
	})
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), honest)
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	key := l.ackOnFrom(1)
	for turns := 0; string(cache.entry(key).ack) != "true"; turns++ {
		require.Less(t, turns, 10*chain.Endpoints())
		cache.forget(key)
		_, _ = cache.search(t.Context(), key, l.from)
	}
}

func TestEventsThatAreGoneDoNotTakeEverySearch(t *testing.T) {
	t.Parallel()
	chain, err := ibcclient.Dial("alder-1", answering(t, func(string, int64) any { return map[string]any{} }))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	const newest = searchesPerFetch + 1
	var sequences []uint64
	for sequence := uint64(1); sequence < newest; sequence++ {
		sequences = append(sequences, sequence)
		cache.update(l.ackOnFrom(sequence), func(e *cachedEvent) { e.pause, e.retryAt = lastSearchPause, time.Now() })
	}
	_, err = cache.fetch(t.Context(), l.from, l.ackOnFrom, append(sequences, newest), func(packet) bool { return true }, nil)
	require.Error(t, err)
	require.NotZero(t, cache.entry(l.ackOnFrom(newest)).retryAt, "the newest was not sought")
}
