package swarm

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/statesync/swarmseam"
)

// on meddles with requests for one path.
func on(path string, meddle meddler) meddler {
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if strings.HasPrefix(r.URL.Path, path) {
			meddle(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}
}

// after lets so many requests through first, and then does something, once.
func after(requests int64, do func()) meddler {
	var count atomic.Int64
	return func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if count.Add(1) == requests+1 {
			do()
		}
		honest.ServeHTTP(w, r)
	}
}

func refuse(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusServiceUnavailable)
}

func (m *member) mustJoin(peers ...*member) *Client {
	client, err := m.join(m.chain.t.Context(), peers...)
	require.NoError(m.chain.t, err)
	m.requireAtTip()
	return client
}

// The second can get chunks only from the first, which gets only half until it has passed many on.
func TestAJoinerServesOnwardBeforeItHasFinished(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	first, second := c.member(false), c.member(false)
	source := c.validator(on(PathChunks, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if read := first.progress.Read(); 2*read.Received > read.Total && 4*first.Served() < read.Total {
			refuse(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
	var joining sync.WaitGroup
	var errs [2]error
	joining.Go(func() { _, errs[0] = first.join(t.Context(), source) })
	joining.Go(func() { _, errs[1] = second.join(t.Context(), first, c.validator(on(PathChunks, refuse))) })
	joining.Wait()
	require.Equal(t, [2]error{}, errs)
	first.requireAtTip()
	second.requireAtTip()
}

// The honest peer holds back until the other is found out.
func TestALiarIsFoundOutAndCostsNoRightAnswer(t *testing.T) {
	for _, path := range []string{PathManifest, PathChunks, PathHeaders, PathChangesets} {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 28)
			joiner := c.member(false)
			liar := c.validator(on(path, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				truth := httptest.NewRecorder()
				honest.ServeHTTP(truth, r)
				if first, err := readFrame(nil, truth.Body, maxLargeBytes); err == nil {
					first[len(first)-1] ^= 1
					_ = writeFrame(w, first)
				}
			}))
			source := c.validator(on(path, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
				if joiner.sawLie.Load() {
					honest.ServeHTTP(w, r)
				}
			}))
			client := joiner.mustJoin(liar, source)
			require.Positive(t, client.peers.known[liar.address].lies)
			require.Zero(t, client.peers.known[source.address].lies)
		})
	}
}

func TestAPeerThatStallsIsPassedOver(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	staller := c.member(false)
	staller.Offer(c.db)
	staller.meddle.Store(new(on(PathChunks, func(http.ResponseWriter, *http.Request, http.Handler) { <-t.Context().Done() })))
	c.member(false).mustJoin(staller, c.validator(nil))
}

func TestACheckpointIsKeptWhileTheChainMovesOn(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	joiner := c.member(false)
	client := joiner.mustJoin(c.validator(on(PathChunks, after(4, func() { c.advance(5 * interval) }))))
	require.EqualValues(t, 20, client.begun)
}

// Its only peer has just joined too, and so has no headers, and for a while no changesets.
func TestANodeWhoseOnlyPeerIsJoiningKeepsToItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newChain(t, 28)
	c.rpcHasHeaders = true
	relay, joiner := c.member(false), c.member(false)
	relay.meddle.Store(new(on(PathHeaders, refuse)))
	var withheld sync.Once
	source := c.validator(on(PathChangesets, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		withheld.Do(func() { time.Sleep(turnLimit / 4) })
		honest.ServeHTTP(w, r)
	}))
	var joining sync.WaitGroup
	joining.Go(func() {
		_, err := relay.join(t.Context(), source)
		assert.NoError(t, err)
	})
	defer joining.Wait()
	require.EqualValues(t, 20, joiner.mustJoin(relay).begun)
}

func TestChangesetsAreNotFetchedARoundTripAtATime(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	var requests atomic.Int64
	source := c.validator(on(PathChangesets, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		requests.Add(1)
		honest.ServeHTTP(w, r)
	}))
	joiner := c.member(false)
	joiner.mustJoin(source)
	source.shelf.status(20, time.Now(), true)
	c.advance(100)
	requests.Store(0)
	joiner.mustJoin(source)
	require.EqualValues(t, 1, requests.Load())
}

func TestPeersLearnWhichBlocksToKeepHoweverQuickTheJoin(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	joiner := c.member(false)
	joiner.mustJoin(c.validator(nil))
	require.Equal(t, joiner.db.Latest().Version+1, c.heldFrom.Load())
}

func TestALeaseEnds(t *testing.T) {
	t.Parallel()
	c := newChain(t, 15)
	shelf, now := &c.validator(nil).shelf, time.Now()
	shelf.status(10, now, true)
	c.advance(3 * interval)
	require.Contains(t, c.db.CheckpointVersions(), int64(10))
	shelf.expire(now.Add(2 * leaseLife))
	shelf.status(10, now.Add(2*leaseLife), true) // too late to ask again
	c.advance(interval)
	require.NotContains(t, c.db.CheckpointVersions(), int64(10))
}

func TestARestartKeepsWhatWasFetchedThoughThePeersHavePrunedIt(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	joiner := c.member(false)
	ctx, crash := context.WithCancel(t.Context())
	gone := c.validator(on(PathChunks, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		if read := joiner.progress.Read(); 3*read.Received > read.Total {
			crash()
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
	_, err := joiner.join(ctx, gone)
	require.ErrorIs(t, err, context.Canceled)
	before := joiner.progress.Read().Received

	gone.Offer(nil)
	c.advance(3 * interval)
	joiner.mustJoin(c.validator(nil))
	read := joiner.progress.Read()
	require.Less(t, read.Received, read.Total-before/2)
}

func TestAnOldOrDamagedStoreIsBuiltOn(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	source, joiner := c.validator(nil), c.member(false)
	joiner.mustJoin(source)
	whole := joiner.progress.Read().Total

	c.advance(4)
	require.Zero(t, joiner.mustJoin(source).begun, "changesets will do")

	source.shelf.expire(time.Now().Add(2 * leaseLife))
	c.advance(3 * interval)
	joiner.closeStore()
	path := filepath.Join(joiner.dir, "chunks")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/3] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	joiner.mustJoin(source)
	require.Less(t, joiner.progress.Read().Received, whole/4)
}

func TestAStoreAtTheTipOfAStalledChainStepsBack(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	source, joiner := c.validator(nil), c.member(false)
	joiner.mustJoin(source)
	changeset, err := c.db.Changeset(24)
	require.NoError(t, err)
	require.NoError(t, joiner.db.Apply(changeset, c.Header(25).AppHash))
	joiner.mustJoin(source)
}

func TestNothingIsFetchedOrGivenUpWithoutRoom(t *testing.T) {
	t.Parallel()
	c := newChain(t, 25)
	source, joiner := c.validator(nil), c.member(false)
	joiner.room = 1000
	_, err := joiner.join(t.Context(), source, c.validator(nil))
	require.ErrorIs(t, err, swarmseam.ErrNoSpace)
	require.Zero(t, source.Served())
}

// The liar is the only holder of the checkpoint that would be chosen.
func TestOnePeerCannotSayThatThereIsNoRoom(t *testing.T) {
	t.Parallel()
	c := newChain(t, 23)
	claim := func(checkpoint, bytes int64) *member {
		return c.validator(on(PathStatus, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_ = writeFrame(w, fmt.Appendf(nil, `{"chain":"test","height":23,"checkpoints":[%d],"bytes":%d}`, checkpoint, bytes))
		}))
	}
	require.EqualValues(t, 10, c.member(false).mustJoin(claim(20, 1<<59), claim(10, 1e6)).begun)
}

func TestAStatusNamesTheLastRegularCheckpoint(t *testing.T) {
	require.Equal(t, []int64{100, 103, 104, 105, 106, 107, 108, 109}, newest([]int64{1, 100, 101, 102, 103, 104, 105, 106, 107, 108, 109}, 100))
	require.Equal(t, []int64{97, 98, 99, 100, 101, 102, 103, 104}, newest([]int64{1, 96, 97, 98, 99, 100, 101, 102, 103, 104}, 100))
	require.Equal(t, []int64{37}, newest([]int64{37}, 100))
}

func TestChoose(t *testing.T) {
	whole := func(strikes int, heights ...int64) peer {
		return peer{status: status{Checkpoints: heights}, strikes: strikes}
	}
	fetching := func(height int64) peer { return peer{status: status{Fetching: height}} }
	old := whole(0, 100, 200)
	for name, c := range map[string]struct {
		peers             []peer
		mine, above, want int64
	}{
		"the newest":                    {[]peer{old, old}, 0, 0, 200},
		"none that helps":               {[]peer{old, old}, 0, 200, 0},
		"not one peer's extra":          {[]peer{old, old, whole(0, 200, 250, 250, 250)}, 0, 0, 200},
		"one that every node saves":     {[]peer{whole(0, 100, 137, 200, 241)}, 0, 0, 200},
		"as it does the genesis":        {[]peer{whole(0, 1, 37, 81)}, 0, 0, 1},
		"or else another":               {[]peer{whole(0, 200, 241, 277)}, 0, 200, 277},
		"the one begun":                 {[]peer{old, old}, 100, 0, 100},
		"the neighbours'":               {[]peer{old, fetching(100)}, 0, 0, 100},
		"the newer of two begun":        {[]peer{old, fetching(200)}, 100, 0, 200},
		"not one that nobody has whole": {[]peer{old, fetching(300)}, 0, 0, 200},
		"unless nobody has any":         {[]peer{fetching(300)}, 0, 0, 300},
		"not of peers that have failed": {[]peer{old, whole(1, 300), whole(1, 300), fetching(300)}, 300, 0, 200},
	} {
		require.Equal(t, c.want, choose(c.peers, c.mine, c.above, 100), name)
	}
}

// FuzzRequests sends a server anything.
func FuzzRequests(f *testing.F) {
	c := newChain(f, 12)
	source := c.validator(nil)
	paths := []string{PathStatus, PathManifest, PathChunks, PathChangesets, PathHeaders}
	root := c.db.Checkpoints()[len(c.db.Checkpoints())-1].Roots[1].Hash
	for path := range paths {
		f.Add(uint8(path), uint64(10), root[:])
		f.Add(uint8(path), uint64(1<<60-1), []byte(`{"node":"a","blocks_from":-1}`))
	}
	f.Fuzz(func(t *testing.T, path uint8, height uint64, body []byte) {
		url := paths[int(path)%len(paths)] + fmt.Sprint(height)
		source.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, url, bytes.NewReader(body)))
		require.LessOrEqual(t, len(source.shelf.leases), 2*maxLeases)
	})
}

// FuzzAnswers gives a client anything, where it expects a status or headers. The store's own fuzzers cover the rest.
func FuzzAnswers(f *testing.F) {
	c := newChain(f, 3)
	header, _ := c.Header(2).ToProto().Marshal()
	for _, seed := range [][]byte{header, []byte(`{"chain":"test","checkpoints":[1,2],"fetching":3,"pieces":"/w==","bytes":7}`)} {
		var framed bytes.Buffer
		_ = writeFrame(&framed, seed)
		f.Add(framed.Bytes())
	}
	f.Fuzz(func(t *testing.T, answer []byte) {
		frame, err := readFrame(nil, bytes.NewReader(answer), maxSmallBytes)
		if err != nil {
			return
		}
		if hashes := newAppHashes(c.Header(3)); hashes.addEncoded(frame) == nil {
			require.EqualValues(t, c.Header(2).AppHash, hashes.at(1))
		}
		if said, err := parseStatus(frame, testChain); err == nil {
			peers := []peer{{status: said}}
			checkpoint := choose(upTo(peers, 100), 0, 0, 0)
			require.LessOrEqual(t, checkpoint, int64(100))
			require.GreaterOrEqual(t, claimedSize(peers, 0), int64(0))
			for piece := range 100 {
				said.hasPiece(checkpoint, piece)
			}
		}
	})
}
