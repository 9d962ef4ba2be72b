package statesync

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/node/internal/catchup"
)

func TestBlocksAreHeldForPeersButNotForEver(t *testing.T) {
	const base, wanted = 10, 100
	hold := &pruningLimit{listed: func(peer p2p.ID) bool { return peer != "stranger" }, limit: time.Hour, needs: map[p2p.ID]need{}}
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
	if knownbug.Open(t, "V155", "its next block was pruned") {
		return
	}
	hold := &pruningLimit{listed: func(p2p.ID) bool { return true }, limit: time.Hour, needs: map[p2p.ID]need{}}
	now := time.Unix(1_000_000, 0)
	hold.retain(150, 150, []catchup.Report{{Peer: "sentry", Height: 169, Asked: now}}, now)
	require.EqualValues(t, 170, hold.retain(200, 150, nil, now.Add(30*time.Second)), "its next block was pruned")
}
