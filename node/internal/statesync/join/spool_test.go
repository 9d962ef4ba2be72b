package join

import (
	"bytes"
	"compress/zlib"
	"context"
	"crypto/sha256"
	"testing"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/stretchr/testify/require"
)

// endlessTree is one chunk of about so many bytes. It is the beginning of a well-formed store of empty leaves.
func endlessTree(t *testing.T, size int) []byte {
	node := func(height int32) []byte {
		return items{{Item: &snapshottypes.SnapshotItem_IAVL{IAVL: &snapshottypes.SnapshotIAVLItem{Height: height}}}}.encode()
	}
	const height = 19
	subtree := node(0)
	for above := int32(1); above <= height; above++ {
		subtree = append(append(subtree, subtree...), node(above)...)
	}
	var chunk bytes.Buffer
	stream, _ := zlib.NewWriterLevel(&chunk, zlib.BestCompression)
	_, _ = stream.Write(items{{Item: &snapshottypes.SnapshotItem_Store{Store: &snapshottypes.SnapshotStoreItem{Name: "bank"}}}}.encode())
	require.NoError(t, stream.Flush())

	// Each subtree is compressed alone, so the same bytes can stand for all of them.
	deflated := func(text []byte) []byte {
		var piece bytes.Buffer
		w, _ := zlib.NewWriterLevel(&piece, zlib.BestCompression)
		_, _ = w.Write(text)
		require.NoError(t, w.Flush())
		return piece.Bytes()[2:]
	}
	piece := deflated(subtree)
	for count := 1; chunk.Len() < size; count++ {
		chunk.Write(piece)
		for above, pairs := int32(height+1), count; pairs%2 == 0; above, pairs = above+1, pairs/2 {
			chunk.Write(deflated(node(above)))
		}
	}
	t.Logf("%d bytes stand for %d", len(piece), len(subtree))
	return chunk.Bytes()
}

// sender is a peer that has one chunk.
type sender struct {
	*mock.Peer
	to    *reactor
	chunk []byte
}

func (s *sender) TrySend(e p2p.Envelope) bool {
	asked := e.Message.(*syncproto.ChunkRequest)
	go s.to.Receive(p2p.Envelope{Src: s, Message: &syncproto.ChunkResponse{Height: asked.Height, Format: asked.Format, Chunk: s.chunk}})
	return true
}

// While a listed peer offers a snapshot, a stranger's attempt may last a minute by default.
func TestAStrangersAttemptEndsInTimeHoweverMuchItsChunkUnpacksTo(t *testing.T) {
	chain := newSignedChain(t, []byte("true"))
	config, listed, _ := newJoiner(t)
	config.Dir, config.Log = t.TempDir(), log.NewNopLogger()
	config.Comet.StateSync.ChunkRequestTimeout = time.Second // of which a turn is six
	server := serveBlocks(t, chain.at)
	j := &joiner{Config: config, light: chain.lightClient(3, server, server), snapshots: listed.to}

	stranger := &sender{Peer: mock.NewPeer(nil), to: j.snapshots, chunk: endlessTree(t, fullChunkBytes)}
	require.NoError(t, j.snapshots.Switch.Peers().(*p2p.PeerSet).Add(stranger))
	bomb, hash := offerOf(t, 8, chunk), sha256.Sum256(stranger.chunk)
	bomb.Chunks, bomb.Metadata.ChunkHashes = 1, [][]byte{hash[:]}
	j.snapshots.offers.add(stranger.ID(), bomb, time.Now())

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() {
		_, err := j.fromSnapshot(ctx)
		ended <- err
	}()
	tick := time.NewTicker(askInterval)
	defer tick.Stop()
	for began := time.Now(); time.Since(began) < 100*time.Second; {
		select {
		case err := <-ended:
			require.Error(t, err)
			require.Less(t, time.Since(began), 80*time.Second, "it ended only because the node was stopped")
			return
		case <-tick.C:
			j.snapshots.offers.add(listed.ID(), offerOf(t, 7, "true"), time.Now())
			if time.Since(began) > 80*time.Second {
				stop()
			}
		}
	}
	t.Fatal("one chunk is still being verified after 100 s, and 20 s after the node was told to stop")
}
