package relay

import (
	"strings"
	"testing"
	"time"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"
)

// watched is a lane under a vigil whose patience is five blocks of a second or more.
type watched struct {
	*vigil
	backlog
	blockTime time.Duration
	height    uint64
	expiry    map[uint64]uint64 // by sequence, the height whose time is its deadline
	claims    bool              // otherwise it is only asked what is due
	sought    int
}

func newWatched(l lane) *watched {
	l.to.ID = "channel-0"
	w := &watched{vigil: newVigil(5 * time.Second), backlog: backlog{lane: l}, blockTime: time.Second, height: 100, expiry: map[uint64]uint64{}}
	w.patience = w.least
	return w
}

func (w *watched) at(height uint64) clock {
	return clock{clienttypes.NewHeight(1, height), time.Unix(0, 0).Add(time.Duration(height) * w.blockTime)}
}

// block has the vigil look once, a block later, and says what it would carry.
func (w *watched) block() string {
	w.height++
	now := w.at(w.height)
	w.observe(w.backlog, now)
	known := func(kind msgKind, sequences []uint64) func(uint64) (packet, bool) {
		ripe := map[uint64]bool{}
		for _, sequence := range w.ripe(kind, sequences, now, func(string) bool { return true }) {
			ripe[sequence] = true
			w.sought++
		}
		return func(sequence uint64) (packet, bool) {
			return packet{sequence: sequence, deadline: channeltypes.Timeout{Timestamp: uint64(w.at(w.expiry[sequence]).time.UnixNano())}}, ripe[sequence]
		}
	}
	found := contents{known(receive, w.inbound), known(acknowledge, w.received), known(timeOut, w.unreceived)}
	chosen := w.choose(plan(w.backlog, found, now, now), now)
	if w.claims {
		chosen = w.claim(chosen, now)
	}
	return describe(chosen)
}

// until says after how many blocks it first carries something, and what. Before each, meanwhile is called.
func (w *watched) until(meanwhile func()) (blocks int, carried string) {
	for ; carried == "" && blocks < 100; blocks++ {
		meanwhile()
		carried = w.block()
	}
	return blocks - 1, carried
}

func idle() {}

// othersAtWork has a new packet be acknowledged in each block, and its acknowledgement carried in the next.
func (w *watched) othersAtWork() { w.received = []uint64{1000 + w.height} }

func requireCarried(t *testing.T, w *watched, meanwhile func(), blocks int, want string) {
	t.Helper()
	took, carried := w.until(meanwhile)
	require.Equal(t, want, carried)
	require.Equal(t, blocks, took)
}

func TestWhileRelayersWorkNothingIsCarriedOrEvenSought(t *testing.T) {
	w := newWatched(lane{})
	_, carried := w.until(func() { w.inbound = []uint64{w.height - 1, w.height} })
	require.Empty(t, carried)
	require.Zero(t, w.sought)
}

func TestAnAbandonedLaneIsTakenOverAndGivenBack(t *testing.T) {
	for _, blockTime := range []time.Duration{time.Second, 6 * time.Second} {
		w := newWatched(lane{})
		w.blockTime, w.inbound, w.received = blockTime, []uint64{1}, []uint64{7}
		requireCarried(t, w, idle, 5, "recv1 ack7")
		w.carried(pendingMsg{kind: receive, packet: packet{sequence: 1}})
		w.carried(pendingMsg{kind: acknowledge, packet: packet{sequence: 7}})

		w.inbound, w.received = []uint64{2}, nil
		requireCarried(t, w, idle, 3, "recv2")

		w.inbound = []uint64{3} // another's transaction got there first
		requireCarried(t, w, idle, 5, "recv3")
	}
}

func TestRefundsOfExpiredPacketsAreNoSignOfARelayer(t *testing.T) {
	w := newWatched(lane{})
	w.expiry[1] = 10_000
	requireCarried(t, w, func() {
		w.expiry[w.height] = 1
		w.inbound, w.refunded = []uint64{1, w.height}, []uint64{w.height - 1}
	}, 5, "recv1")
}

func TestOnlyWhoeverCarriesTheFirstMessageSendsTheRest(t *testing.T) {
	start := func() *watched {
		w := newWatched(lane{})
		w.inbound, w.claims = []uint64{1, 2, 3}, true
		requireCarried(t, w, idle, 5, "recv1")
		return w
	}
	winner := start()
	winner.carried(pendingMsg{kind: receive, packet: packet{sequence: 1}})
	winner.inbound = []uint64{2, 3}
	require.Equal(t, "recv2 recv3", winner.block())

	loser := start()
	loser.inbound = []uint64{2, 3}
	requireCarried(t, loser, idle, 5, "recv2")

	stuck := start() // the first never gets through
	for range 4 {
		require.Equal(t, "recv1", stuck.block())
	}
	require.Equal(t, "recv1 recv2 recv3", stuck.block())
}

func TestWhatBusyRelayersOverlookIsCarriedInTheEnd(t *testing.T) {
	w := newWatched(lane{})
	w.inbound = []uint64{1}
	requireCarried(t, w, w.othersAtWork, 30, "recv1")
}

// Otherwise a stranger could hold couriers off by relaying packets of its own.
func TestAPacketIsCarriedOnceAThirdOfItsLifeIsGone(t *testing.T) {
	for want, l := range map[string]lane{"recv2": {}, "recv1 recv2": {ordered: true}} {
		w := newWatched(l)
		w.inbound, w.expiry[2] = []uint64{1, 2, 3}, w.height+1+24
		requireCarried(t, w, w.othersAtWork, 8, want)
	}
}

func TestATimeoutIsLeftToRelayersFromWhenItIsDue(t *testing.T) {
	w := newWatched(lane{})
	w.unreceived, w.expiry[1] = []uint64{1}, w.height+1+20
	requireCarried(t, w, idle, 25, "timeout1")
}

func TestAClosingIsConfirmedAsALastResortToo(t *testing.T) {
	requireCarried(t, newWatched(lane{fromClosed: true}), idle, 5, "close0")
}

func TestPacketsThatWillNotBePaidForAreNotSoughtAgain(t *testing.T) {
	w := newWatched(lane{})
	w.inbound = []uint64{1, 2}
	w.until(idle)
	w.waiting[owed{receive, 1}].sender = "stranger"
	require.Equal(t, []uint64{2}, w.ripe(receive, w.inbound, w.at(w.height), func(sender string) bool { return sender != "stranger" }))
}

// A stranger relays one of its own packets in each block, and so wins every claim. A slow relayer does the same.
func TestATrickleCannotHoldBackWhatIsOverdue(t *testing.T) {
	for perBlock, takesOver := range map[int]bool{1: true, 20: false} {
		w := newWatched(lane{})
		w.claims = true
		for sequence := range uint64(2000) {
			w.inbound = append(w.inbound, sequence+1)
		}
		tookOver := false
		for range 45 {
			w.inbound = w.inbound[perBlock:]
			tookOver = strings.HasSuffix(w.block(), " recv2000") || tookOver
		}
		require.Equal(t, takesOver, tookOver, "with %d relayed in each block", perBlock)
	}
}

func TestAWaitOutlastsAnEndpointThatHidesThePacket(t *testing.T) {
	w := newWatched(lane{})
	requireCarried(t, w, func() { w.inbound = []uint64{1}[:w.height%2] }, 7, "recv1")
}

func TestOneHeaderFromTheFutureDoesNotPutOffRescue(t *testing.T) {
	w := newWatched(lane{})
	w.inbound = []uint64{1}
	w.observe(w.backlog, w.at(1_000_000))
	requireCarried(t, w, idle, 5, "recv1")
}

// Both have waited so long that everything is overlooked, and the winner's batch is about to follow its claim.
func TestWhoeverLosesAClaimLeavesTheRestToTheWinnerForAPatience(t *testing.T) {
	lose := func(life uint64) *watched {
		w := newWatched(lane{})
		w.inbound, w.claims = []uint64{1, 2, 3}, true
		requireCarried(t, w, w.othersAtWork, 30, "recv1")
		w.inbound, w.received, w.expiry[2] = []uint64{2, 3}, nil, w.height+life
		return w
	}
	requireCarried(t, lose(1000), idle, 5, "recv2")
	requireCarried(t, lose(9), idle, 0, "recv2")
}
