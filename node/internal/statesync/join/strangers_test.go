package join

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarm"
)

const chunk = "chunk"

// holder is a peer that answers each request for a chunk after a pause.
type holder struct {
	*mock.Peer
	to    *reactor
	pause time.Duration
}

func (h *holder) TrySend(e p2p.Envelope) bool {
	asked := e.Message.(*syncproto.ChunkRequest)
	answer := &syncproto.ChunkResponse{Height: asked.Height, Format: asked.Format, Index: asked.Index, Chunk: []byte(chunk)}
	time.AfterFunc(h.pause, func() { h.to.Receive(p2p.Envelope{Src: h, Message: answer}) })
	return true
}

// newJoiner has one listed peer, and one stranger.
func newJoiner(t *testing.T) (config Config, listed, stranger *holder) {
	listed, stranger = &holder{Peer: mock.NewPeer(nil)}, &holder{Peer: mock.NewPeer(nil)}
	config = Config{Comet: cmtconfig.DefaultConfig(), Progress: new(swarm.Progress)}
	config.Comet.P2P.UnconditionalPeerIDs = string(listed.ID())
	r := newReactor(config)
	r.SetSwitch(p2p.NewSwitch(config.Comet.P2P, nil))
	for _, h := range []*holder{listed, stranger} {
		h.to = r
		require.NoError(t, r.Switch.Peers().(*p2p.PeerSet).Add(r.InitPeer(h)))
	}
	return config, listed, stranger
}

func TestChunksThatNobodyAskedForTakeNoPlaceFromThoseThatWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, listed, stranger := newJoiner(t)
		r := listed.to
		for range 10 * maxRequests {
			r.Receive(p2p.Envelope{Src: stranger, Message: &syncproto.ChunkResponse{}})
		}
		require.True(t, r.askForChunk(listed.ID(), offerOf(t, 10, chunk), 0))
		time.Sleep(time.Second)
		require.Len(t, r.arrivals, 1)
		require.Equal(t, listed.ID(), (<-r.arrivals).from)
	})
}

func TestAStrangerCannotKeepAJoinerFromAListedPeerWithAnEndlessSnapshot(t *testing.T) {
	for _, offered := range []string{"a snapshot", "a checkpoint", "nothing"} {
		t.Run("it offers "+offered, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				config, listed, stranger := newJoiner(t)
				r, long, hash := listed.to, offerOf(t, 20, chunk), sha256.Sum256([]byte(chunk))
				long.Chunks, long.Metadata.ChunkHashes = 100, slices.Repeat([][]byte{hash[:]}, 100)
				stranger.pause = config.Comet.StateSync.ChunkRequestTimeout / 2
				r.offers.inSwarm = func() bool { return offered == "a checkpoint" }
				r.offers.add(stranger.ID(), long, time.Now())
				ctx, cancel := context.WithCancel(t.Context())
				defer time.Sleep(time.Minute) // for the last answer
				defer cancel()
				go func() {
					for offered == "a snapshot" && wait.Sleep(ctx, askInterval) {
						r.offers.add(listed.ID(), offerOf(t, 10, "true"), time.Now())
					}
				}()

				d := newDownload(config, r, long, spool(dir))
				if err := d.run(ctx); offered != "nothing" {
					require.Error(t, err)
					require.Greater(t, len(d.missing), 80)
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}
