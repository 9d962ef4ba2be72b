package relay_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// Each search by sequence has a stock index read the channel's whole history.
func TestABacklogIsFoundByHeight(t *testing.T) {
	t.Parallel()
	const packets = 300
	p, channel := unrelayed(t, packets)
	p.A.WaitBlocks(5)

	var bySequence atomic.Int64
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.A.RPC})
	counter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("send_packet.packet_sequence")) {
			bySequence.Add(1)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(counter.Close)
	var err error
	p.Link.A.Chain, err = ibcclient.Dial(p.A.ID(), counter.URL)
	require.NoError(t, err)

	p.Relay(p.Link, relay.Options{MaxBatch: 20})
	p.A.WaitCleared(channel.A)
	require.EqualValues(t, 2, bySequence.Load(), "the first and the last")
}

var soughtSequence = regexp.MustCompile(`send_packet\.packet_sequence='(\d+)'`)

// standIn leaves of a search's answer only the event of one packet, as a node of ours does that never had its block.
func standIn(t *testing.T, answer []byte, sequence string) []byte {
	var whole map[string]any
	assert.NoError(t, json.Unmarshal(answer, &whole))
	result, _ := whole["result"].(map[string]any)
	txs, _ := result["txs"].([]any)
	for _, tx := range txs {
		outcome := tx.(map[string]any)["tx_result"].(map[string]any)
		outcome["events"] = slices.DeleteFunc(outcome["events"].([]any), func(event any) bool {
			return !slices.ContainsFunc(event.(map[string]any)["attributes"].([]any), func(attribute any) bool {
				return attribute.(map[string]any)["key"] == "packet_sequence" && attribute.(map[string]any)["value"] == sequence
			})
		})
	}
	answer, _ = json.Marshal(whole)
	return answer
}

func TestABacklogInAnArchiveTakesOneSearchForEachPacketAndFullTransactions(t *testing.T) {
	t.Parallel()
	onEachProtocol(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
		const packets, perTx, maxBatch = 220, 10, 55
		alice := p.A.NewAccount()
		for range packets / perTx {
			send(t, alice, channel.A, newcomer(0), perTx, never)
		}
		sendEach(t, p.A, alice, channel.A, 1, func(int, *transfertypes.MsgTransfer) {})

		var searches, txs, msgs, passes atomic.Int64
		through(t, &p.Link.A, p.A, func(question, answer []byte) []byte {
			assert.False(t, has(question, `"blockchain"`) || has(question, `"block"`), "it was asked for blocks that it lacks")
			if sought := soughtSequence.FindSubmatch(question); sought != nil {
				searches.Add(1)
				return standIn(t, answer, string(sought[1]))
			} else if has(question, "tx.height") {
				return []byte("the index lacks that block")
			}
			return answer
		})
		account := p.Link.B.Sender
		p.Link.B.Sender = intercepted{account, func(ctx context.Context, sent ...sdk.Msg) (*ibcclient.Receipt, error) {
			txs.Add(1)
			msgs.Add(int64(len(sent)))
			return account.Submit(ctx, sent...)
		}}
		stop := p.Relay(p.Link, relay.Options{MaxBatch: maxBatch, Report: func(d ibcclient.Direction, delivered int, _ error) {
			if delivered > 0 && d.To.Chain == p.Link.B.Chain {
				passes.Add(1)
			}
		}})
		p.A.WaitCleared(channel.A)
		stop()
		require.EqualValues(t, packets+1, p.B.Balance(newcomer(0), ibcclienttest.Voucher(channel.B)))
		require.LessOrEqual(t, searches.Load(), int64(packets+1+4), "each direction may also ask for the heights of the first and the last")
		require.LessOrEqual(t, txs.Load(), packets/maxBatch+passes.Load()+1, "only a pass's last transaction has room left")
		require.LessOrEqual(t, msgs.Load(), packets+1+txs.Load(), "each packet is sent once, behind one header")
	})
}
