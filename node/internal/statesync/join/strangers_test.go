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

	"example.org/changeover/internal/volume"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

const chunk = "chunk"

// holder is a peer that answers each request for a chunk after a pause.
type holder struct {
	*mock.Peer
	to    *reactor
	pause time.Duration
	// It sends so many bytes a second, from since on.
	rate  float64
	since time.Time
}

func (h *holder) Status() (status p2p.ConnectionStatus) {
	status.RecvMonitor.Bytes = int64(h.rate * time.Since(h.since).Seconds())
	return status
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
	config = Config{Comet: cmtconfig.DefaultConfig(), Progress: new(swarmseam.Progress)}
	config.Listed = func(peer p2p.ID) bool { return peer == listed.ID() }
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

// longOffer is an offer of so many chunks.
func longOffer(t *testing.T, height uint64, chunks int) offer {
	o, hash := offerOf(t, height, chunk), sha256.Sum256([]byte(chunk))
	o.Chunks, o.Metadata.ChunkHashes = uint32(chunks), slices.Repeat([][]byte{hash[:]}, chunks)
	return o
}

// falseHeight is that of a snapshot which fails once it has been fetched.
const falseHeight = 5

// fetchAmongStrangers has unlisted peers each offer a snapshot, and send a chunk after each pause.
// It returns the first snapshot to be fetched whole, and the attempts that came before.
func fetchAmongStrangers(t *testing.T, dir string, pause time.Duration, snapshots ...offer) (fetched offer, cutShort int) {
	config, _, stranger := newJoiner(t)
	r := stranger.to
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
	defer time.Sleep(time.Minute) // for the last answer
	defer cancel()
	for _, snapshot := range snapshots {
		peer := &holder{Peer: mock.NewPeer(nil), to: r, pause: pause}
		require.NoError(t, r.Switch.Peers().(*p2p.PeerSet).Add(peer))
		go func() {
			for more := true; more; more = wait.Sleep(ctx, askInterval) {
				r.offers.add(peer.ID(), snapshot, time.Now())
			}
		}()
	}
	for synctest.Wait(); ; cutShort++ {
		best, _ := r.offers.best(time.Now())
		err := newDownload(config, r, best, spool(dir)).run(ctx)
		if require.NoError(t, ctx.Err()); err == nil && best.Height != falseHeight {
			return best, cutShort
		}
		r.offers.failed(best.id, err)
	}
}

func TestEndlessSnapshotsDoNotKeepAJoinerFromAnUnlistedPeersTrueOne(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		// The shortest is false too, and is there to have the true one cut short.
		fetched, _ := fetchAmongStrangers(t, dir, 5*time.Second, longOffer(t, 20, 10_000), longOffer(t, 21, 10_000), longOffer(t, falseHeight, 1), longOffer(t, 10, 60))
		require.EqualValues(t, 10, fetched.Height)
	})
}

func TestHonestStrangersSnapshotsDoNotCutEachOtherShort(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		fetched, cutShort := fetchAmongStrangers(t, dir, 5*time.Second, longOffer(t, 10, 90), longOffer(t, 20, 100))
		require.EqualValues(t, 20, fetched.Height)
		require.Zero(t, cutShort)
	})
}

func TestASnapshotMayNotFillTheDisk(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		config, _, stranger := newJoiner(t)
		endless := longOffer(t, 20, 1000)
		stranger.to.offers.add(stranger.ID(), endless, time.Now())
		d := newDownload(config, stranger.to, endless, spool(dir))
		free, err := volume.Free(dir)
		require.NoError(t, err)
		d.held = 2 * free // as if so much had come, whatever else uses this disk meanwhile
		require.ErrorIs(t, d.run(t.Context()), errNoRoom)
		require.Greater(t, len(d.missing), 990)
	})
}

// Several peers that share the joiner's link make each chunk as slow.
func TestADownloadGoesOnWhileAChunkIsComingSlowly(t *testing.T) {
	for name, c := range map[string]struct {
		chunksWorth float64
		want        error
	}{"it comes slowly": {1, nil}, "nothing comes": {0, errStuck}, "anything else comes": {100, errStuck}} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			config, listed, _ := newJoiner(t)
			snapshot := offerOf(t, 10, chunk)
			listed.pause = (stuckRequests + 2) * config.Comet.StateSync.ChunkRequestTimeout
			listed.since, listed.rate = time.Now(), c.chunksWorth*fullChunkBytes/listed.pause.Seconds()
			listed.to.offers.add(listed.ID(), snapshot, time.Now())
			defer time.Sleep(listed.pause) // for the answer
			require.ErrorIs(t, newDownload(config, listed.to, snapshot, spool(dir)).run(t.Context()), c.want, name)
		})
	}
}
