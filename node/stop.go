package node

import (
	"context"
	"errors"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/api"
	"example.org/changeover/node/internal/rounds"
)

const (
	// stepTimeout bounds each step of a stop, and begins anew whenever one gets further, or the chain still needs this validator.
	// Giving up is no worse than a crash. It is counted in ticks, so that a process that is paused does not use it up.
	stepTimeout, stopTick = 10 * time.Second, 100 * time.Millisecond
	// closingTime is how long clients have to read their last answers.
	closingTime = 2 * time.Second
)

var errUncleanStop = errors.New("gave up waiting for a clean stop")

// stop is the whole order of a clean stop, but that its callers then close the stores. No client can hold up a step for long.
// The node follows the chain until the tasks end, so that blocks can answer and take what it has accepted.
// It pulses and vouches for as long as it votes: a vote that comes after its pulse has stopped earns its next turn a whole timeout.
func (f *follower) stop(served *api.API, servers *api.Servers, endTasks, endVoting func()) (failure error) {
	progress := func() { wait.Ring(f.StillParting) }
	for _, step := range []struct {
		name string
		take func()
	}{
		{"let clients move to other nodes", func() { served.SendClientsAway(); f.front.Linger() }},
		{"refuse broadcasts", f.front.StopTaking},
		{"send peers the mempool", f.mempool.HandOn},
		{"answer waiting broadcasts", f.front.AnswerAll},
		{"close the servers", func() { f.closeServers(servers) }},
		{"wait for running calls", func() { f.rpc.Wait(); failure = servers.Wait() }},
		{"propose, if its turn is near", f.takeLastTurn},
		{"end the tasks", endTasks},
		{"save the mempool", func() { f.front.Save(f.mempool) }},
		{"stop CometBFT", func() { endVoting(); failure = errors.Join(failure, f.stopComet()) }},
	} {
		f.Log.Info("Stopping", "step", step.name)
		progress()
		step.take()
	}
	progress()
	return failure
}

func (f *follower) closeServers(servers *api.Servers) {
	ctx, cancel := context.WithTimeout(context.Background(), closingTime)
	defer cancel()
	var closing sync.WaitGroup
	closing.Go(func() { f.rpc.Shutdown(ctx) })
	closing.Go(func() { servers.Shutdown(ctx) })
	closing.Wait()
}

func (f *follower) takeLastTurn() {
	blocksCome := func() bool { return !f.tip.Now().Late }
	rounds.TakeLastTurn(f.env.PubKey.Address(), f.env.ConsensusState.(*comet.Consensus).GetRoundState, blocksCome)
}

func (f *follower) stopComet() error {
	if f.parts.Stopped != nil {
		defer f.parts.Stopped()
	}
	return f.cmt.Stop()
}

// saveMempool comes before the node restarts itself. It does not wait long, since what has failed may hold the mempool's lock.
func (n *node) saveMempool() {
	f := n.following.Load()
	if f == nil {
		return
	}
	saving, saved := context.WithTimeout(context.Background(), closingTime)
	go func() {
		defer saved()
		defer func() { _ = recover() }() // the pool reads the store, which may be what has failed
		f.front.Save(f.mempool)
	}()
	<-saving.Done()
}

// awaitStop fails only if the stop was not clean. What is interrupted by one, such as a join, may end with any error.
func (n *node) awaitStop(ended <-chan error) error {
	ticks := time.Tick(stopTick)
	for waited := time.Duration(0); waited < stepTimeout; {
		select {
		case err := <-ended:
			n.Log.Info("Stopped", "err", err)
			return nil
		case err := <-n.Recovery.Quits():
			return err
		case <-n.StillParting:
			waited = 0
		case <-ticks:
			waited += stopTick
		}
	}
	n.Log.Error("Gave up waiting for a clean stop")
	_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1) // nothing else shows what the step waits for
	return errUncleanStop
}
