package pulse

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/tip"
	changeover "example.org/changeover/x/changeover/types"
)

const testChain = "chain"

type guard struct {
	key                            crypto.PrivKey
	doubts, lost, locked, replaced bool
}

func (g guard) Attest(text []byte) (a changeover.Attestation, err error) {
	a.Signature, err = g.key.Sign(text)
	return a, err
}

func (g guard) Knows(int64) (signs, all, locked bool) { return !g.doubts, !g.lost, g.locked }

func (g guard) SignsAlone() bool { return !g.replaced }

// network is a set of equals at height 10. Validator i has turn i.
type network struct {
	testing.TB
	set  *cmttypes.ValidatorSet
	keys []crypto.PrivKey
}

func newNetwork(t testing.TB, validators int) *network {
	set, keys := cmttypes.RandValidatorSet(validators, 1)
	n := &network{TB: t, set: set}
	for _, key := range keys {
		n.keys = append(n.keys, key.(cmttypes.MockPV).PrivKey)
	}
	return n
}

type node struct {
	*Pulses
	links []p2p.Peer
}

func (n *network) node() *node {
	at := new(node)
	at.Pulses = New(testChain, func() []p2p.Peer { return at.links }, func(id p2p.ID) bool { return id == "listed" })
	at.seat(10, n.set, n.set)
	return at
}

// link delivers at once.
type link struct {
	p2p.Peer
	kind p2p.ID
	to   *mux.Mux
	back *link
}

func (*link) Get(string) any         { return nil }
func (l *link) ID() p2p.ID           { return l.kind }
func (*link) NodeInfo() p2p.NodeInfo { return p2p.DefaultNodeInfo{Channels: mux.Channels} }

func (l *link) TrySend(e p2p.Envelope) bool {
	e.Src = l.back
	l.to.Receive(e)
	return true
}

func (n *network) join(a, b *node, kind p2p.ID) {
	there, back := &link{kind: kind, to: mux.New(b.Handler())}, &link{kind: kind, to: mux.New(a.Handler())}
	there.back, back.back = back, there
	a.links, b.links = append(a.links, there), append(b.links, back)
}

func (n *network) signed(i int, m Pulse) *Pulse { return n.signedBy(n.keys[i], i, m) }

func (n *network) signedBy(key crypto.PrivKey, i int, m Pulse) *Pulse {
	m.Validator, m.Time = []byte(nameOf(n.keys[i].PubKey().Address())), time.Now().UnixNano()
	var err error
	m.Signature, err = key.Sign(m.text(testChain))
	require.NoError(n, err)
	return &m
}

func (n *network) takes(at *node, m *Pulse) bool {
	news, err := at.take(m)
	require.NoError(n, err)
	return news != nil
}

func (n *network) run(ctx context.Context, at *node, i int, set, armed *cmttypes.ValidatorSet) {
	go at.Run(ctx, Node{
		Self: n.keys[i].PubKey().Address(), Tip: tip.New(9), Guard: guard{key: n.keys[i]}, Executed: func() int64 { return 9 },
		State: func() comet.State { return comet.State{LastBlockHeight: 9, Validators: set, NextValidators: set} },
		Armed: func() *cmttypes.ValidatorSet { return armed },
	})
}

func TestANewValidatorIsHeardBeforeItsSetTakesOverAndMissedOnceItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, old := newNetwork(t, 4), newNetwork(t, 1)
		first, sentry, second := old.node(), old.node(), old.node()
		n.join(first, sentry, "listed")
		n.join(sentry, second, "listed")
		ctx, pause := context.WithCancel(t.Context())
		n.run(ctx, first, 0, old.set, n.set)
		n.run(t.Context(), second, 1, old.set, n.set)
		newNetwork(t, 1).run(t.Context(), sentry, 0, old.set, n.set)
		time.Sleep(time.Minute)
		synctest.Wait()
		want := Life{time.Now().Add(LeastSilence), true, 10, time.Now()}
		require.Equal(t, want, second.Life(n.set.Validators[0].Address))
		pause()
		time.Sleep(time.Minute)
		require.Equal(t, want, second.Life(n.set.Validators[0].Address))
	})
}

func TestABystanderOfALargeSetHearsOnlyOfLateBlocksAndOfItsOwnSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, next, chain := newNetwork(t, largeSet+1), newNetwork(t, 2), tip.New(9)
		at := old.node()
		chain.StandBy(true)
		go at.Run(t.Context(), Node{
			Self: next.keys[0].PubKey().Address(), Tip: chain, Guard: guard{key: next.keys[0]}, Executed: func() int64 { return 9 },
			State: func() comet.State {
				return comet.State{LastBlockHeight: 9, Validators: old.set, NextValidators: old.set}
			},
			Armed: func() *cmttypes.ValidatorSet { return next.set },
		})
		hears := func(of *network, late bool) bool {
			time.Sleep(time.Second)
			return of.takes(at, of.signed(1, Pulse{Height: 10, Steady: true, Undecided: late}))
		}
		require.True(t, hears(old, true))
		require.False(t, hears(old, false))
		require.True(t, hears(next, false))

		chain.StandBy(false)
		chain.Commit(tip.Block{Height: 9})
		synctest.Wait()
		require.Zero(t, at.Life(old.set.Validators[1].Address), "it has broken no promise")
		require.True(t, hears(old, false))
		require.Equal(t, LeastSilence, time.Until(at.Life(old.set.Validators[1].Address).Until))
	})
}

func TestOnlyAPulseThatNoStrangerCarriedPromisesAnother(t *testing.T) {
	n := newNetwork(t, 4)
	source, between, judge := n.node(), n.node(), n.node()
	n.join(source, between, "stranger")
	n.join(between, judge, "listed")
	m := n.signed(0, Pulse{Height: 10, Steady: true})
	source.links[0].TrySend(protocol.Envelope(m))
	require.NotZero(t, judge.Life(n.set.Validators[0].Address).Until)
	require.False(t, judge.Life(n.set.Validators[0].Address).Promised)

	n.join(source, between, "listed")
	source.links[1].TrySend(protocol.Envelope(m))
	require.True(t, judge.Life(n.set.Validators[0].Address).Promised, "a stranger that is quicker does not spoil it")
}

func TestAStrangerHearsOnlyOfALateBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4)
		source, stranger := n.node(), n.node()
		n.join(source, stranger, "stranger")
		for _, late := range []bool{false, true} {
			require.NoError(t, source.spread(n.signed(0, Pulse{Height: 10, Steady: true, Undecided: late}), nil))
			time.Sleep(2 * beat)
			require.Equal(t, late, stranger.Life(n.set.Validators[0].Address) != Life{})
		}
	})
}

func TestAValidatorWhosePulsesHaveBeenLateIsMissedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4)
		at := n.node()
		allowedAfter := func(gap time.Duration) time.Duration {
			time.Sleep(gap)
			require.True(t, n.takes(at, n.signed(0, Pulse{Height: 10, Steady: true})))
			return time.Until(at.Life(n.set.Validators[0].Address).Until)
		}
		require.Equal(t, LeastSilence, allowedAfter(beat))
		require.Equal(t, 2*time.Second, allowedAfter(time.Second))
		require.Equal(t, mostSilence, allowedAfter(time.Minute))
		for range 2 * forgiveness {
			allowedAfter(beat)
		}
		require.Equal(t, LeastSilence, allowedAfter(beat))
	})
}

func TestOnlyANewTruePulseOfAValidatorThatKeepsUpIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4)
		at, m := n.node(), n.signed(0, Pulse{Height: 10})
		forged := *m
		forged.Steady = true
		_, err := at.take(&forged)
		require.Error(t, err)
		require.False(t, n.takes(at, newNetwork(t, 1).signed(0, Pulse{Height: 10})))
		require.False(t, n.takes(at, n.signed(0, Pulse{Height: 7})))
		require.True(t, n.takes(at, m))
		require.False(t, n.takes(at, m))

		taken := 0
		for range 1000 {
			if time.Sleep(time.Millisecond); n.takes(at, n.signed(0, Pulse{Height: 10})) {
				taken++
			}
		}
		require.LessOrEqual(t, taken, 30, "a validator cannot flood")
	})
}

func TestARemoteSignersLatestGrantSpeaksForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 4)
		at, former, latter := n.node(), ed25519.GenPrivKey(), ed25519.GenPrivKey()
		granted := func(key crypto.PrivKey, height int64, by int) *Pulse {
			time.Sleep(beat)
			grant := &changeover.HeartbeatKeyGrant{Key: key.PubKey().Bytes(), Height: height}
			grant.Signature, _ = n.keys[by].Sign(cmttypes.ProposalSignBytes(testChain, grant.Proposal()))
			return n.signedBy(key, 0, Pulse{Height: 10, Grant: grant})
		}
		require.True(t, n.takes(at, granted(former, 3, 0)))
		require.True(t, n.takes(at, granted(former, 3, 0)))
		_, err := at.take(granted(latter, 3, 1))
		require.Error(t, err)
		require.True(t, n.takes(at, granted(latter, 5, 0)))
		require.False(t, n.takes(at, granted(former, 3, 0)))
	})
}

func TestAValidatorSaysOfAHeightOnlyWhatItKnows(t *testing.T) {
	type says struct{ anything, undecided bool }
	for name, test := range map[string]struct {
		guard guard
		at    tip.Snapshot
		want  says
	}{
		"it waits":                    {want: says{true, true}},
		"it is locked":                {guard: guard{locked: true}, want: says{anything: true}},
		"it executes":                 {guard{locked: true}, tip.Snapshot{View: catchup.View{Executing: true}}, says{anything: true}},
		"a standby has its signer":    {guard: guard{replaced: true}, want: says{anything: true}},
		"it has halted":               {at: tip.Snapshot{Halted: true, View: catchup.View{Executing: true}}},
		"its disk may be old":         {guard: guard{doubts: true}},
		"it has lost its votes":       {guard: guard{lost: true}, want: says{anything: true}},
		"and executes":                {guard{lost: true}, tip.Snapshot{View: catchup.View{Executing: true}}, says{anything: true}},
		"it has seen a commit for it": {at: tip.Snapshot{View: catchup.View{Proven: 10}}, want: says{anything: true}},
	} {
		test.guard.key, test.at.Height = ed25519.GenPrivKey(), 9
		var got says
		if m := (Node{Guard: test.guard, Executed: func() int64 { return 9 }}).pulse(testChain, role{next: 10}, test.at, true); m != nil {
			got = says{m.Height == 10, m.Undecided}
		}
		require.Equal(t, test.want, got, name)
	}
}

func TestAHeightIsOpenWhileAQuorumHasJustSaidSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const within = time.Minute
		n := newNetwork(t, 6)
		hear := func(m Pulse, validators ...int) *node {
			at := n.node()
			for _, i := range validators {
				require.True(t, n.takes(at, n.signed(i, m)))
			}
			return at
		}
		undecided := Pulse{Height: 10, Undecided: true}
		require.True(t, hear(undecided, 1, 2, 3, 4, 5).Open(10, within, 0))
		require.False(t, hear(undecided, 1, 2, 3, 4).Open(10, within, 0), "two-thirds are no quorum")
		require.True(t, hear(undecided, 1, 2).Stalled(10, within, 0))
		require.False(t, hear(undecided, 1).Stalled(10, within, 0), "the rest are a quorum")
		require.False(t, hear(Pulse{Height: 10}, 1, 2, 3, 4, 5).Open(10, within, 0), "they are locked")
		require.False(t, hear(Pulse{Height: 11, Undecided: true}, 1, 2, 3, 4, 5).Open(10, within, 0), "they have gone on")
		require.False(t, hear(undecided, 1, 2, 3, 4, 5).Open(9, within, 0), "the node has yet to commit the block before")
		require.False(t, hear(undecided, 1, 2, 3, 4, 5).Open(10, within, 2*within), "by their clocks, the pulses were signed long ago")

		old := hear(undecided, 1, 2, 3, 4, 5)
		time.Sleep(2 * within)
		require.False(t, old.Open(10, within, -time.Hour), "whatever their clocks, the pulses came long ago")
	})
}

// A stock node serves a block as soon as it has executed it, so the one before is stale however long the validators take.
func TestADecidedHeightIsNotOpenWhileItsValidatorsExecuteIt(t *testing.T) {
	n := newNetwork(t, 4)
	at, executing := n.node(), tip.Snapshot{View: catchup.View{Executing: true}}
	executing.Height = 9
	for _, key := range n.keys {
		validator := Node{Self: key.PubKey().Address(), Guard: guard{key: key}, Executed: func() int64 { return 9 }}
		require.True(t, n.takes(at, validator.pulse(testChain, role{next: 10}, executing, true)))
	}
	require.False(t, at.Stalled(10, time.Minute, 0))
}

// BenchmarkAPulse is all that one costs a node whose every peer brings it, but for the connections themselves.
func BenchmarkAPulse(b *testing.B) {
	for _, peers := range []int{10, 50, 179} {
		b.Run(fmt.Sprint(peers, " peers"), func(b *testing.B) {
			n := newNetwork(b, 180)
			at := n.node()
			for range peers {
				n.join(at, &node{Pulses: New(testChain, nil, func(p2p.ID) bool { return true })}, "listed")
			}
			at.validators[nameOf(n.set.Validators[0].Address)].limit.SetLimit(1e9)
			for b.Loop() {
				b.StopTimer()
				envelope := protocol.Envelope(n.signed(0, Pulse{Height: 10, Steady: true}))
				b.StartTimer()
				for _, out := range at.links {
					out.(*link).back.TrySend(envelope)
				}
			}
		})
	}
}

func TestValidatorsSpeakBeforeTheLastBlockIsTooOldHoweverLongThePause(t *testing.T) {
	for pause, silentFor := range map[time.Duration]time.Duration{200 * time.Millisecond: 1200 * time.Millisecond, time.Second: 2 * time.Second, 6 * time.Second: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var at tip.Snapshot
			at.View.BlockInterval = pause
			blocks := progress{executed: 1, since: time.Now()}
			time.Sleep(pause)
			require.False(t, blocks.isLate(2, at), pause)
			time.Sleep(silentFor - time.Millisecond)
			require.False(t, blocks.isLate(2, at), pause)
			time.Sleep(time.Millisecond)
			require.True(t, blocks.isLate(2, at), pause)
		})
	}
}
