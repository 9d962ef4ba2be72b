package relayer

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/scenario"
)

// wiretap notes each transaction on its way to the chain.
type wiretap struct {
	ibcclient.Submitter
	sent chan []sdk.Msg
}

func (w wiretap) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	select {
	case w.sent <- msgs:
	default:
	}
	return w.Submitter.Submit(ctx, msgs...)
}

// scene is a channel with ten packets waiting on it.
type scene struct {
	*ibcclienttest.Pair
	channel       ibcclient.Channel
	payee         string
	behaviourFile string
}

func newScene(t *testing.T, b behaviour.Behaviour) scene {
	t.Parallel()
	s := scene{Pair: ibcclienttest.StartPair(t, ibcclient.ClientOptions{}), behaviourFile: filepath.Join(t.TempDir(), "behaviour.json")}
	require.NoError(t, behaviour.Write(s.behaviourFile, b))
	var err error
	s.channel, err = s.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	payer := s.A.NewAccount()
	s.payee = s.B.NewAccount().Address()
	var msgs []sdk.Msg
	for range 10 {
		msgs = append(msgs, ibcclienttest.Transfer(s.channel.A, payer.Address(), s.payee, time.Hour))
	}
	_, err = payer.Submit(t.Context(), msgs...)
	require.NoError(t, err)
	return s
}

// tap starts a misbehaving relayer, and returns what it sends to B.
func (s scene) tap() <-chan []sdk.Msg {
	tap := wiretap{s.Link.B.Sender, make(chan []sdk.Msg, 100)}
	s.Link.B.Sender = Misbehave(tap, behaviour.Watch(s.behaviourFile))
	s.Relay(s.Link, relay.Options{})
	return tap.sent
}

func (s scene) arrived() int64 { return s.B.Balance(s.payee, ibcclienttest.Voucher(s.channel.B)) }

func (s scene) requireSettledOnce(t *testing.T) {
	s.A.WaitCleared(s.channel.A)
	require.EqualValues(t, 10, s.arrived())
}

func sequences(msgs []sdk.Msg) (all []uint64) {
	for _, msg := range msgs {
		if receive, ok := msg.(*channeltypes.MsgRecvPacket); ok {
			all = append(all, receive.Packet.Sequence)
		}
	}
	return all
}

func TestReorderShufflesABatch(t *testing.T) {
	s := newScene(t, behaviour.Behaviour{Reorder: true})
	require.False(t, slices.IsSorted(sequences(<-s.tap())))
	s.requireSettledOnce(t)
}

func TestDuplicateSendsEverythingTwice(t *testing.T) {
	s := newScene(t, behaviour.Behaviour{Duplicate: true})
	sent := s.tap()
	first := sequences(<-sent)
	require.Equal(t, first[:len(first)/2], first[len(first)/2:])
	require.Equal(t, first[:len(first)/2], sequences(<-sent))
	s.requireSettledOnce(t)
}

func TestForgeriesAreRefused(t *testing.T) {
	s := newScene(t, behaviour.Behaviour{})
	tap := wiretap{dropAll{s.Link.B.Sender}, make(chan []sdk.Msg, 1)}
	link := *s.Link
	link.B.Sender = tap
	stop := s.Relay(&link, relay.Options{})
	honest := (<-tap.sent)[:2] // an update and a packet
	stop()

	for victim := range honest {
		for _, falseClaim := range []bool{false, true} {
			forged, err := forge(honest[victim], falseClaim)
			require.NoError(t, err)
			_, err = s.Link.B.Sender.Submit(t.Context(), append(honest[:victim:victim], forged)...)
			require.ErrorContains(t, err, []string{"failed to verify header", "couldn't verify counterparty packet commitment"}[victim])
		}
	}
	_, err := s.Link.B.Sender.Submit(t.Context(), honest...)
	require.NoError(t, err, "forging left the originals alone")
}

type dropAll struct{ ibcclient.Submitter }

func (dropAll) Submit(context.Context, ...sdk.Msg) (*ibcclient.Receipt, error) {
	return nil, errDropped
}

func TestTheActorDeliversNothingUntilItsFaultEnds(t *testing.T) {
	for name, b := range map[string]behaviour.Behaviour{"drop": {Drop: true}, "lie": {Lie: true}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, b)
			done := make(chan error)
			ctx, stop := context.WithCancel(t.Context())
			go func() {
				done <- Run(ctx, Config{
					Name: "relayer0", Style: scenario.Skip, Key: ibcclienttest.Key(0).Key, BehaviourFile: s.behaviourFile,
					Chain: Chain{ID: s.A.ID(), RPC: s.A.RPC, GasPrice: "0stake"},
					Links: []Link{{Chain: Chain{ID: s.B.ID(), RPC: s.B.RPC, GasPrice: "0.01stake"}, ConnectionID: s.Link.A.ConnectionID}},
				})
			}()
			s.B.WaitBlocks(40)
			require.Zero(t, s.arrived())

			require.NoError(t, behaviour.Write(s.behaviourFile, behaviour.Behaviour{}))
			s.requireSettledOnce(t)
			stop()
			require.NoError(t, <-done)
		})
	}
}

func TestEveryForgeryOfIBCV2IsRefused(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartV2Pair(t, ibcclient.ClientOptions{})
	payer := p.A.NewAccount()
	_, err := payer.Submit(t.Context(), ibcclienttest.Transfer(p.Link.Clients().A, payer.Address(), payer.Address(), time.Hour))
	require.NoError(t, err)

	for _, to := range []*ibcclient.End{&p.Link.B, &p.Link.A} { // the packet, and then its acknowledgement
		account := to.Sender
		tap := wiretap{dropAll{account}, make(chan []sdk.Msg, 1)}
		to.Sender = tap
		stop := p.Relay(p.Link, relay.Options{})
		honest := <-tap.sent
		stop()
		to.Sender = account

		last := len(honest) - 1
		for _, falseClaim := range []bool{false, true} {
			forged, err := forge(honest[last], falseClaim)
			require.NoError(t, err)
			_, err = account.Submit(t.Context(), append(honest[:last:last], forged)...)
			require.ErrorContains(t, err, "verification failed")
		}
		_, err := account.Submit(t.Context(), honest...)
		require.NoError(t, err, "forging left the originals alone")
	}
}
