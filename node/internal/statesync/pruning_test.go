package statesync

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/tip"
)

func TestBlocksAreHeldForPeersButNotForEver(t *testing.T) {
	const base, wanted = 10, 100
	hold := newPruningLimit(func(peer p2p.ID) bool { return peer != "stranger" }, time.Hour)
	now := time.Unix(1_000_000, 0)
	retain := func(peerHeights ...int64) int64 {
		var peers []catchup.Report
		for i, height := range peerHeights {
			peers = append(peers, catchup.Report{Peer: p2p.ID(rune(i)), Height: height, Asked: now})
		}
		return hold.retain(wanted, base, peers, now)
	}

	require.EqualValues(t, wanted, retain(0, 5, 150), "one has no blocks, one is past help, and one needs none")
	require.EqualValues(t, 41, retain(40, 150))
	require.EqualValues(t, 41, retain(), "it may be restarting")
	now = now.Add(needLife + time.Second)

	hold.ask("stranger", base, now)
	hold.hear("stranger", &syncproto.ChunkRequest{Height: 20}, now)
	hold.hear("browser", &syncproto.SnapshotsRequest{}, now)
	require.EqualValues(t, wanted, retain())
	hold.hear("joiner", &syncproto.ChunkRequest{Height: 20}, now)
	now = now.Add(needLife)
	hold.hear("joiner", &syncproto.SnapshotsRequest{}, now)
	now = now.Add(needLife)
	require.EqualValues(t, 21, retain())
	now = now.Add(time.Second)
	require.EqualValues(t, 41, retain(40))

	now = now.Add(hold.limit)
	require.EqualValues(t, wanted, retain(40))
}

func TestBlocksAreHeldForAPeerThatIsCutOffForHalfAMinute(t *testing.T) {
	for reason, kept := range map[error]int64{tip.ErrSilent: 170, io.EOF: 200} {
		hold := newPruningLimit(func(p2p.ID) bool { return true }, time.Hour)
		now := time.Unix(1_000_000, 0)
		hold.retain(150, 150, []catchup.Report{{Peer: "sentry", Height: 169, Asked: now}}, now)
		hold.lose("sentry", reason, now)
		hold.lose("sentry", &net.OpError{Op: "read", Err: net.ErrClosed}, now) // CometBFT tells of the socket that it has closed, too
		require.Equal(t, kept, hold.retain(200, 150, nil, now.Add(30*time.Second)), reason)
	}
}

func TestANodeThatWasItselfCutOffHoldsNoBlocksForPeersThatLeftMeanwhile(t *testing.T) {
	for height, kept := range map[int64]int64{171: 170, 260: 200} {
		hold, now := newPruningLimit(func(p2p.ID) bool { return true }, time.Hour), time.Unix(1_000_000, 0)
		hold.retain(150, 150, []catchup.Report{{Peer: "old", Height: 169, Asked: now}}, now)
		hold.lose("old", tip.ErrSilent, now)
		now = now.Add(time.Minute)
		hold.doubtSilences(170, []catchup.Report{{Peer: "new", Height: height, Asked: now}}, now)
		require.EqualValues(t, 170, hold.retain(200, 150, nil, now.Add(time.Second)), "it has time to call")
		require.Equal(t, kept, hold.retain(200, 150, nil, now.Add(2*needLife)), "with the chain at %d", height)
	}
}

// Both ends dial when a partition heals, and one of the two connections is closed.
func TestBlocksAreStillHeldIfAReturningPeersFirstConnectionEnds(t *testing.T) {
	hold, now := newPruningLimit(func(p2p.ID) bool { return true }, time.Hour), time.Unix(1_000_000, 0)
	hold.retain(150, 150, []catchup.Report{{Peer: "sentry", Height: 169, Asked: now}}, now)
	hold.lose("sentry", tip.ErrSilent, now)
	now = now.Add(30 * time.Second)
	hold.lose("sentry", io.EOF, now)
	require.EqualValues(t, 170, hold.retain(200, 150, nil, now.Add(time.Second)))
	require.EqualValues(t, 200, hold.retain(200, 150, nil, now.Add(2*needLife)))
}

// A second peer's need lies within what is let go, and must not begin another hold.
func TestBlocksThatWereHeldForAPeerThatNeverReturnedArePrunedAFewAtATime(t *testing.T) {
	const wanted = 3600
	hold, now, base := newPruningLimit(func(p2p.ID) bool { return true }, time.Hour), time.Unix(1_000_000, 0), int64(1)
	hold.retain(2, base, []catchup.Report{{Peer: "first", Height: 1, Asked: now}, {Peer: "second", Height: 1000, Asked: now}}, now)
	hold.lose("first", tip.ErrSilent, now)
	hold.lose("second", tip.ErrSilent, now)
	require.EqualValues(t, 2, hold.retain(10, base, nil, now))
	require.EqualValues(t, 2, hold.retain(wanted, base, nil, now.Add(time.Hour)))
	for base < wanted {
		kept := hold.retain(wanted, base, nil, now.Add(time.Hour+time.Second))
		require.Equal(t, min(wanted, base+mostPruned), kept)
		base = kept
	}
}
