package relay_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// allBut pays for every sender but one.
type allBut string

func (b allBut) Allows(sender string) bool           { return sender != string(b) }
func (allBut) Spend(ibcclient.Trial, []string) error { return nil }

// One endpoint of two forges a packet's event, for a while. It may also list a commitment that fits the forgery.
func TestAForgedEventCostsItsPacketOnlyTime(t *testing.T) {
	t.Parallel()
	rationed := strings.Repeat("r", 45) // as long as an address
	tooLarge := func(p *channelv2.Packet, _ string) {
		p.TimeoutTimestamp, p.Payloads[0].Version = 1, strings.Repeat("x", 600_000)
	}
	for name, lie := range map[string]struct {
		forge  func(p *channelv2.Packet, sender string)
		listed bool
	}{
		"expired and too large":             {tooLarge, false},
		"expired, too large, and so listed": {tooLarge, true},
		"of a sender who is not served": {func(p *channelv2.Packet, sender string) {
			p.Payloads[0].Value = bytes.Replace(p.Payloads[0].Value, []byte(sender), []byte(rationed), 1)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
			clients, alice := p.Link.Clients(), p.A.NewAccount()
			receipt, err := alice.Submit(t.Context(), ibcclienttest.Transfer(clients.A, alice.Address(), p.B.NewAccount().Address(), never))
			require.NoError(t, err)
			var sent string
			for _, event := range receipt.Events {
				sent += ibcclient.Attributes(event)[channelv2.AttributeKeyEncodedPacketHex]
			}
			var packet channelv2.Packet
			encoded, err := hex.DecodeString(sent)
			require.NoError(t, err)
			require.NoError(t, packet.Unmarshal(encoded))
			committed := channelv2.CommitPacket(packet)
			lie.forge(&packet, alice.Address())
			forged, err := packet.Marshal()
			require.NoError(t, err)

			var told atomic.Bool
			var lists atomic.Int64 // since then
			liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				question, _ := io.ReadAll(r.Body)
				response, err := http.Post("http://"+p.A.RPC, "application/json", bytes.NewReader(question))
				if err != nil {
					return
				}
				defer response.Body.Close()
				answer, _ := io.ReadAll(response.Body)
				switch {
				case lists.Load() > 20:
				case bytes.Contains(answer, []byte(sent)):
					answer = bytes.ReplaceAll(answer, []byte(sent), []byte(hex.EncodeToString(forged)))
					told.Store(true)
				case bytes.Contains(question, []byte("Query/PacketCommitments")):
					if told.Load() {
						lists.Add(1)
					}
					if lie.listed {
						answer = replaceInQuery(t, answer, committed, channelv2.CommitPacket(packet))
					}
				}
				_, _ = w.Write(answer)
			}))
			t.Cleanup(liar.Close)
			p.Link.A.Chain, err = ibcclient.Dial(p.A.ID(), liar.URL, p.A.RPC)
			require.NoError(t, err)
			p.Link.A.Sender, err = ibcclient.NewAccount(p.Link.A.Chain, ibcclienttest.Key(0), ibcclient.AccountOptions{})
			require.NoError(t, err)

			p.Relay(p.Link, relay.Options{Patience: time.Second, Budgets: map[string]relay.Budget{p.A.ID(): allBut(rationed), p.B.ID(): allBut(rationed)}})
			p.A.WaitCleared(clients.A)
			require.True(t, told.Load())
		})
	}
}

func TestASenderIsStillShunnedForARealTimeoutThatIsTooLarge(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	alice, account := p.A.NewAccount(), p.Link.A.Sender
	send(t, alice, channel.A, alice.Address(), 1, time.Millisecond)
	p.Link.A.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		if _, is := msgs[len(msgs)-1].(*channeltypes.MsgTimeout); is {
			return nil, sdkerrors.ErrTxTooLarge
		}
		return account.Submit(ctx, msgs...)
	}}
	var shunned atomic.Bool
	log := slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		shunned.CompareAndSwap(false, a.Equal(slog.Duration("for", time.Hour)))
		return a
	}}))
	relaying, stop := context.WithTimeout(t.Context(), ibcclienttest.Patience)
	defer stop()
	relay.Run(relaying, p.Link, relay.Options{Log: log, Budgets: map[string]relay.Budget{p.A.ID(): allBut("")}, Report: func(ibcclient.Direction, int, error) {
		if shunned.Load() {
			stop()
		}
	}})
	require.True(t, shunned.Load())
}

func replaceInQuery(t *testing.T, answer, old, with []byte) []byte {
	var response rpctypes.RPCResponse
	var result coretypes.ResultABCIQuery
	if json.Unmarshal(answer, &response) != nil || cmtjson.Unmarshal(response.Result, &result) != nil {
		return answer
	}
	result.Response.Value = bytes.ReplaceAll(result.Response.Value, old, with)
	answer, err := json.Marshal(rpctypes.NewRPCSuccessResponse(response.ID, result))
	assert.NoError(t, err)
	return answer
}
