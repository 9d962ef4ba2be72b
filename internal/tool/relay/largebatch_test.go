package relay_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

const batch = 20

// through has an end reach its chain by an endpoint that sees each answer, and may change it.
func through(t *testing.T, end *ibcclient.End, chain *ibcclienttest.Chain, change func(question, answer []byte) []byte) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		question, _ := io.ReadAll(r.Body)
		response, err := http.Post("http://"+chain.RPC, "application/json", bytes.NewReader(question))
		if err != nil {
			return
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		_, _ = w.Write(change(question, answer))
	}))
	t.Cleanup(proxy.Close)
	var err error
	end.Chain, err = ibcclient.Dial(chain.ID(), proxy.URL)
	require.NoError(t, err)
	end.Sender, err = ibcclient.NewAccount(end.Chain, ibcclienttest.Key(0), ibcclient.AccountOptions{})
	require.NoError(t, err)
}

func onEachProtocol(t *testing.T, test func(*testing.T, *ibcclienttest.Pair, ibcclient.Channel)) {
	t.Run("classic", func(t *testing.T) {
		t.Parallel()
		p, channel := startOpen(t)
		test(t, p, channel)
	})
	t.Run("v2", func(t *testing.T) {
		t.Parallel()
		p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
		p.A.KeepAllStates()
		p.B.KeepAllStates()
		test(t, p, p.Link.Clients())
	})
}

func startOpen(t *testing.T) (*ibcclienttest.Pair, ibcclient.Channel) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.A.KeepAllStates()
	p.B.KeepAllStates()
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	return p, channel
}

func newcomer(i int) string { return sdk.AccAddress(fmt.Sprintf("%020d", i)).String() }

// sendEach sends transfers to the first newcomer, but for what vary makes of each, and waits until they can be proven.
func sendEach(t *testing.T, on *ibcclienttest.Chain, from *ibcclient.Account, end ibcclient.ChannelEnd, count int, vary func(int, *transfertypes.MsgTransfer)) {
	msgs := make([]sdk.Msg, count)
	for i := range msgs {
		msg := ibcclienttest.Transfer(end, from.Address(), newcomer(0), never)
		vary(i, msg)
		msgs[i] = msg
	}
	_, err := from.Submit(t.Context(), msgs...)
	require.NoError(t, err)
	on.WaitBlocks(2)
}

func has(text []byte, part string) bool { return bytes.Contains(text, []byte(part)) }

func TestADestinationIsAskedForNoEventsAndFewSimulations(t *testing.T) {
	t.Parallel()
	onEachProtocol(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
		p.B.ServeGRPC()
		sendEach(t, p.A, p.A.NewAccount(), channel.A, 4*batch, func(int, *transfertypes.MsgTransfer) {})
		var simulations atomic.Int64
		through(t, &p.Link.B, p.B, func(question, answer []byte) []byte {
			assert.False(t, has(answer, `"type":"write_acknowledgement"`), "%.200s", question)
			if has(question, "Service/Simulate") {
				simulations.Add(1)
			}
			return answer
		})
		stop := p.Relay(p.Link, relay.Options{MaxBatch: batch})
		p.A.WaitCleared(channel.A)
		stop()
		require.EqualValues(t, 4*batch, p.B.Balance(newcomer(0), ibcclienttest.Voucher(channel.B)))
		require.EqualValues(t, 1, simulations.Load())
	})
}

func TestOneSimulationServesLaterPasses(t *testing.T) {
	t.Parallel()
	p, channel := startOpen(t)
	p.B.ServeGRPC()
	var simulations atomic.Int64
	through(t, &p.Link.B, p.B, func(question, answer []byte) []byte {
		if has(question, "Service/Simulate") {
			simulations.Add(1)
		}
		return answer
	})
	p.Relay(p.Link, relay.Options{})
	alice := p.A.NewAccount()
	for _, count := range []int{2 * batch, batch, 3 * batch} {
		sendEach(t, p.A, alice, channel.A, count, func(int, *transfertypes.MsgTransfer) {})
		p.A.WaitCleared(channel.A)
	}
	require.EqualValues(t, 6*batch, p.B.Balance(newcomer(0), ibcclienttest.Voucher(channel.B)))
	require.EqualValues(t, 1, simulations.Load())
}

// The batch that is simulated is the cheapest: its recipient has an account, and holds the voucher.
func TestDeliveriesToNewAccountsHaveGasEnough(t *testing.T) {
	t.Parallel()
	onEachProtocol(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
		alice := p.A.NewAccount()
		send(t, alice, channel.A, newcomer(0), 1, never)
		stop := p.Relay(p.Link, relay.Options{})
		p.A.WaitCleared(channel.A)
		stop()

		sendEach(t, p.A, alice, channel.A, 2*batch, func(i int, msg *transfertypes.MsgTransfer) { msg.Receiver = newcomer(i / batch * i) })
		account := p.Link.B.Sender
		p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
			receipt, err := account.Submit(ctx, msgs...)
			assert.NotErrorIs(t, err, sdkerrors.ErrOutOfGas)
			assert.NotErrorIs(t, err, sdkerrors.ErrPanic) // as the transfer module has it
			return receipt, err
		}}
		p.Relay(p.Link, relay.Options{MaxBatch: batch})
		p.A.WaitCleared(channel.A)
		require.EqualValues(t, 1, p.B.Balance(newcomer(2*batch-1), ibcclienttest.Voucher(channel.B)))
	})
}

// Its sequence is used all the same.
func TestABatchThatFailsInItsBlockIsNotTakenForDelivered(t *testing.T) {
	t.Parallel()
	p, channel := startOpen(t)
	sendEach(t, p.A, p.A.NewAccount(), channel.A, batch, func(int, *transfertypes.MsgTransfer) {})
	account := p.B.NewAccount()
	var starved atomic.Bool
	p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		if starved.Swap(true) {
			return account.Submit(ctx, msgs...)
		}
		var needed uint64
		_, _ = account.Submit(ibcclient.WithReview(ctx, func(trial ibcclient.Trial) error { needed = trial.GasUsed; return io.EOF }), msgs...)
		receipt, err := account.SubmitWithGas(ctx, needed*9/10, msgs...) // enough for a mempool, which runs less of it
		assert.ErrorAs(t, err, new(*ibcclient.Refusal))
		return receipt, err
	}}
	p.Relay(p.Link, relay.Options{})
	p.A.WaitCleared(channel.A)
}

func TestAFailedTransferIsRefundedThoughAnEndpointCallsItsAcknowledgementUsual(t *testing.T) {
	t.Parallel()
	p, channel := startOpen(t)
	alice := p.A.NewAccount()
	had := p.A.Balance(alice.Address(), ibcclienttest.Denom)
	sendEach(t, p.A, alice, channel.A, batch, func(i int, msg *transfertypes.MsgTransfer) {
		if i == 0 {
			msg.Receiver = "nobody"
		}
	})
	var lied atomic.Bool
	through(t, &p.Link.B, p.B, func(question, answer []byte) []byte {
		if !has(question, "Query/PacketAcknowledgements") {
			return answer
		}
		failure, err := channeltypes.NewQueryClient(p.B).PacketAcknowledgement(t.Context(),
			&channeltypes.QueryPacketAcknowledgementRequest{PortId: channel.B.Port, ChannelId: channel.B.ID, Sequence: 1})
		if err != nil {
			return answer
		}
		lied.Store(true)
		return replaceInQuery(t, answer, failure.Acknowledgement, channeltypes.CommitAcknowledgement(channeltypes.NewResultAcknowledgement([]byte{1}).Acknowledgement()))
	})
	p.Relay(p.Link, relay.Options{})
	p.A.WaitCleared(channel.A)
	require.True(t, lied.Load())
	require.Equal(t, had-batch+1, p.A.Balance(alice.Address(), ibcclienttest.Denom))
}

// The endpoint's blocks are false about the transfers of one transaction, which its index must then supply.
func TestABacklogIsRebuiltFromBlocksAsFarAsTheyAreTrue(t *testing.T) {
	t.Parallel()
	onEachProtocol(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
		alice, bob := p.A.NewAccount(), p.B.NewAccount()
		sendEach(t, p.B, bob, channel.B, 1, func(_ int, msg *transfertypes.MsgTransfer) {
			msg.Receiver, msg.Token = alice.Address(), sdk.NewInt64Coin(ibcclienttest.Denom, 50)
		})
		stop := p.Relay(p.Link, relay.Options{})
		p.B.WaitCleared(channel.B)
		stop()

		send(t, alice, channel.A, newcomer(0), 1, never)
		sendEach(t, p.A, alice, channel.A, 100, func(i int, msg *transfertypes.MsgTransfer) {
			if msg.Memo = "never sought"; i%2 == 0 {
				msg.Token.Denom = ibcclienttest.Voucher(channel.A)
			}
		})
		send(t, alice, channel.A, newcomer(1), 10, never)
		p.A.WaitBlocks(2)
		var lied atomic.Bool
		through(t, &p.Link.A, p.A, func(question, answer []byte) []byte {
			assert.False(t, has(question, "tx_search") && has(answer, "never sought"), "%s", question)
			if !has(question, `"block"`) {
				return answer
			}
			return encodedTx.ReplaceAllFunc(answer, func(text []byte) []byte {
				tx, _ := base64.StdEncoding.AppendDecode(nil, text)
				lied.CompareAndSwap(false, has(tx, newcomer(1)))
				return base64.StdEncoding.AppendEncode(nil, bytes.ReplaceAll(tx, []byte(newcomer(1)), []byte(newcomer(2))))
			})
		})
		p.Relay(p.Link, relay.Options{})
		p.A.WaitCleared(channel.A)
		require.True(t, lied.Load())
		require.EqualValues(t, 50, p.B.Balance(newcomer(0), ibcclienttest.Denom))
		require.EqualValues(t, 10, p.B.Balance(newcomer(1), ibcclienttest.Voucher(channel.B)))
	})
}

var encodedTx = regexp.MustCompile(`[A-Za-z0-9+/=]{200,}`)
