package tip

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/remote"
)

const (
	pollInterval = time.Second
	rpcTimeout   = 5 * time.Second
	// idleServerInterval is for a node that needs neither proof nor the time. A whole set may name the same few servers, and each answer may be a commit.
	idleServerInterval = 20 * time.Second
	// silentSeconds is how long a peer may send not one byte, though it is asked
	// something every second. CometBFT would keep such a connection for over a
	// minute and a half, and meanwhile refuse the peer's new one as a duplicate.
	silentSeconds = 8
)

// ErrSilent is the reason for which a peer that may be cut off is dropped.
var ErrSilent = errors.New("the peer has sent nothing for too long")

// Run keeps the peers' heights fresh and proven, and drops dead connections, until ctx ends. It comes after [Tip.Attach].
func (t *Tip) Run(ctx context.Context) {
	j := t.judge.Load()
	var helpers sync.WaitGroup
	defer helpers.Wait()
	view := func() catchup.View { return t.Now().View }
	consensus := catchup.Consensus{Receive: j.Consensus, RoundState: j.Rounds.GetRoundState}
	helpers.Go(func() { j.Peers.Run(ctx, view) })
	helpers.Go(func() { j.Peers.Feed(ctx, view, t.Next, consensus) })
	for i, server := range j.Servers {
		dated := server.Dated(t.clock.Expect(strconv.Itoa(i))) // two may have one name
		helpers.Go(func() { t.askServer(pace.As(ctx, pace.Polling), j, i, dated) })
	}
	go j.dropSilentPeers(ctx)
	// Block sync looks once a second whether it has caught up. If it always looked
	// just after the reports came in, on a fast chain it would never think so.
	for wait.Sleep(ctx, pollInterval/2+rand.N(pollInterval)) {
		j.Peers.Poll()
		j.synchronised.Store(j.Synchronised())
	}
}

// askServer is for a node whose peers are cut off or delayed with it, or have pruned every commit that it could check, as after
// a handoff. The servers in config.toml are believed no more than peers are, but they may have an archive.
// They also tell the time, which a node needs unless its own clock is synchronised.
func (t *Tip) askServer(ctx context.Context, j *judge, i int, server *remote.Server) {
	var last time.Time
	for more := true; more; more = wait.Beat(ctx, pollInterval/10) {
		since := time.Since(last)
		if since < pollInterval {
			continue
		}
		view, routine := t.Now().View, 2*pollInterval
		if view.TellsTimeAlone() {
			routine = idleServerInterval
		}
		if view.WantsProof() || !view.BlockSyncing && since >= routine {
			j.seekProof(ctx, server, view)
			j.survey.note(i, view.Height)
			last = time.Now()
		}
	}
}

// seekProof begins with the commit of the node's next block, which can be checked whatever became of the validators after it.
// A server seldom has that, so it costs little.
func (j *judge) seekProof(ctx context.Context, server *remote.Server, view catchup.View) {
	ask := func(height *int64) (proved, timedOut bool) {
		asking, cancel := context.WithTimeout(ctx, rpcTimeout)
		defer cancel()
		answer, err := server.Commit(asking, height)
		return err == nil && j.Peers.Consider(answer.Commit), asking.Err() != nil
	}
	next := max(view.Height+1, j.InitialHeight)
	switch proved, timedOut := ask(&next); {
	case proved && view.WantsProof():
		ask(new(next + 1))
	case proved:
		ask(nil)
	case view.WantsProof() && !timedOut: // it may have pruned that block, and in a stall it gives its latest only by height
		asking, cancel := context.WithTimeout(ctx, rpcTimeout)
		defer cancel()
		if status, err := server.Status(asking); err == nil && status.SyncInfo.LatestBlockHeight > next {
			ask(&status.SyncInfo.LatestBlockHeight)
		}
	}
}

func (j *judge) dropSilentPeers(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		// Executing a block holds the lock that receiving needs. This waits for it.
		j.Rounds.GetLastHeight()
		for _, peer := range j.Peers.Silent(silentSeconds) {
			j.Comet.Switch().StopPeerForError(peer, ErrSilent)
			go dial.Again(ctx, comet.Own(j.Comet.Switch()), peer)
		}
	}
}
