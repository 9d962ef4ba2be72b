package join

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/stretchr/testify/require"
)

var now = time.Unix(1_000_000, 0)

func response(height uint64, content string) *syncproto.SnapshotsResponse {
	hash := sha256.Sum256([]byte(content))
	metadata, _ := (&snapshottypes.Metadata{ChunkHashes: [][]byte{hash[:]}}).Marshal()
	return &syncproto.SnapshotsResponse{Height: height, Format: snapshottypes.CurrentFormat, Chunks: 1, Hash: hash[:], Metadata: metadata}
}

func offerOf(t *testing.T, height uint64, content string) offer {
	o, err := parseOffer(response(height, content), 10)
	require.NoError(t, err)
	return o
}

func isListed(peer p2p.ID) bool { return peer == "listed" }

func requireBest(t *testing.T, o *offers, want offer) {
	t.Helper()
	best, _ := o.best(now)
	require.Equal(t, want, best)
}

func TestAnOlderSnapshotIsTriedWhenTheNewestWillNotDo(t *testing.T) {
	o := offers{listed: isListed}
	older, newest := offerOf(t, 10, "a"), offerOf(t, 20, "b")
	o.add("peer", older, now)
	o.add("peer", newest, now)
	requireBest(t, &o, newest)
	o.failed(newest.id, errStuck)
	requireBest(t, &o, older)

	_, found := o.best(now.Add(2 * offerLife))
	require.False(t, found)
}

func TestALiarGainsNothingByInventingSnapshots(t *testing.T) {
	o := offers{listed: isListed}
	honest, forged := offerOf(t, 10, "true"), offerOf(t, 20, "false")
	o.add("honest", honest, now)
	o.add("liar", forged, now)
	o.failed(forged.id, errFalse)
	for height := range uint64(100) {
		o.add("liar", offerOf(t, 21+height, "false"), now)
	}
	requireBest(t, &o, honest)
	require.Len(t, o.byPeer["liar"], maxOffersPerPeer)
}

func TestFreshIdentitiesDoNotKeepAnHonestOfferWaiting(t *testing.T) {
	for _, honestPeer := range []p2p.ID{"listed", "unlisted"} {
		o := offers{listed: isListed}
		honest, tries := offerOf(t, 10, "true"), 0
		o.add(honestPeer, honest, now)
		for attempt := range uint64(6) {
			o.add(p2p.ID(fmt.Sprint("stranger", attempt)), offerOf(t, 100+attempt, "false"), now)
			best, _ := o.best(now)
			if o.failed(best.id, errStuck); best.id == honest.id {
				tries++
			}
		}
		require.GreaterOrEqual(t, tries, map[p2p.ID]int{"listed": 3, "unlisted": 1}[honestPeer], honestPeer)
	}
}

func FuzzParseOffer(f *testing.F) {
	seed, _ := response(10, "a").Marshal()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, wire []byte) {
		var message syncproto.SnapshotsResponse
		if message.Unmarshal(wire) != nil {
			return
		}
		if o, err := parseOffer(&message, 10); err == nil {
			require.Len(t, o.Metadata.ChunkHashes, int(o.Chunks))
		}
	})
}
