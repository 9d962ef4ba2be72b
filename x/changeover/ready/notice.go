package ready

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	// noticeTime is the longest that a stop waits for its notice to be in a block, beyond the usual time of noticeBlocks.
	noticeTime = 5 * time.Second
	// noticeBlocks are the one that is under way, the one that takes the notice, and the one in which it first counts.
	noticeBlocks = 3
	// gossipTime takes its place if the chain has stood still for that long. Peers then have the notice, for whenever it moves.
	gossipTime = time.Second
	// A validator that the chain needs stays for as long as blocks come. It gives up if none does in stallTime plus the usual time of stallBlocks.
	stallTime   = 40 * time.Second
	stallBlocks = 4
)

var (
	errStillNeeded = errors.New("the chain has stalled, and needs this validator: start the node again")
	errNoQuorum    = errors.New("too many others have left or are down, so the chain will stall without this validator: start the node again")
)

// AfterNotice returns the context for the node to run on. Once stop has ended, that ends too: at once if the chain takes
// no notice from this validator, and otherwise when the chain has its notice and can do without it. Until then the node goes on signing.
//
// The validator keeps its seat unless the chain would stall for that. If it only restarts, its first heartbeat undoes the notice.
// Since this can take longer than a step of a stop may, staying is called every second.
func (s *Sender) AfterNotice(stop context.Context, staying func()) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(stop))
	forget := context.AfterFunc(stop, func() {
		defer close(s.noticeEnded)
		defer cancel()
		s.leaving.Store(true)
		limit := time.AfterFunc(timeForNotice(s.cfg.Node.Tip()), cancel) // which holds even if the application or the signer does not answer
		defer limit.Stop()
		go func() {
			for wait.Sleep(ctx, time.Second) {
				staying()
			}
		}()
		switch err := s.giveNotice(ctx, s.stayer(limit)); {
		case errors.Is(err, errStillNeeded) || errors.Is(err, errNoQuorum):
			s.cfg.Log.Error("Stopping too soon", "err", err)
		case err != nil:
			s.cfg.Log.Error("Stopping with no notice in a block. Unless a peer passes it on, the chain will go on counting on this validator", "err", err)
		}
	})
	return ctx, func() { forget(); cancel() }
}

func timeForNotice(now Tip) time.Duration {
	longest := noticeTime + noticeBlocks*now.Pace
	switch {
	case now.Halted:
		return gossipTime
	case now.Overdue:
		return max(longest-time.Since(now.Committed), gossipTime)
	}
	return longest
}

// stayer returns a function that reports whether the node is needed after a block, and if so puts the stop's limit off.
func (s *Sender) stayer(limit *time.Timer) func(Tip, Status) bool {
	say := func(message string) func() { return sync.OnceFunc(func() { s.cfg.Log.Info(message) }) }
	saySigning := say("Signing a few more blocks before stopping, since the chain would stall without this validator")
	sayCarrying := say("Staying until the new set has committed a block, since it may need the old set's last one from this node. SIGKILL stops the node at once")
	atStop := s.cfg.Node.Tip()
	inStall := time.Since(atStop.Committed) > gossipTime+noticeBlocks*atStop.Pace // so this may be the restart of a sentry that would end it
	return func(now Tip, status Status) bool {
		switch {
		case now.Halted:
			return status.MustStay
		case s.cfg.CarriesLastBlock && awaitsNewSet(status, s.cfg.Address) && isRelay(status) && inStall:
			limit.Reset(stallTime + stallBlocks*now.Pace)
			return true
		case s.cfg.CarriesLastBlock && awaitsNewSet(status, s.cfg.Address):
			sayCarrying()
			limit.Stop() // a stall is just when the new set needs it
			return true
		case status.MustStay:
			saySigning()
		case isRelay(status) && (status.LeaversStay || status.Pending && !atStop.Overdue): // earlier leavers' turns may hold up the notice
		case !s.cfg.CarriesLastBlock || !status.ChangingHands:
			return false
		}
		limit.Reset(stallTime + stallBlocks*now.Pace)
		return status.MustStay
	}
}

// awaitsNewSet reports whether the sets have been swapped, a node is not in the new one, and that has yet to commit a block.
func awaitsNewSet(status Status, address crypto.Address) bool {
	swapped := status.ChangingHands && !status.Pending && !status.Switched
	stays := status.Awaited || types.SetOf(status.Active).Has(types.AddressOf(address))
	return swapped && !stays && !status.MayLeave && !status.Overlapping
}

func (s *Sender) giveNotice(ctx context.Context, isNeeded func(Tip, Status) bool) error {
	var refusal error
	var relayUntil int64
	began := time.Now()
	for sent, taken, released := false, false, false; ; {
		committed, now := s.cfg.Node.Next(), s.cfg.Node.Tip()
		if !sent && (now.Height == 0 || !now.Following) {
			return nil
		}
		status, err := s.statusSoon(ctx, now)
		if err != nil {
			return err
		}
		needed := isNeeded(now, status)
		justBegun := relayUntil == 0 || time.Since(began) < gossipTime // a notice takes that long to get here, however fast blocks are
		if isRelay(status) && (status.LeaversStay || status.Pending && justBegun) {
			if relayUntil == 0 {
				s.cfg.Log.Info("Staying for a few blocks, since a validator that is stopping too may need this node to pass on its notice and its votes")
			}
			relayUntil = now.Height + noticeBlocks
		}
		switch {
		case now.Height < relayUntil && !needed && isRelay(status):
			taken = true // there is none to give
		case released && !needed && status.NoticeHeight == 0: // it asks again, since the block that it stayed for may have been H
			return lackOfQuorum(status)
		case sent && taken && !status.GaveNotice && status.Counted: // a heartbeat has undone the notice, and this process sends none
			s.cfg.Log.Info("Stopping at once, since another node signs with this key, and has taken the notice back")
			return nil
		case !sent && s.arriving.Load() && (status.GaveNotice || mayGainSeat(status)): // it must give notice once that heartbeat has landed
		case status.GaveNotice:
			if !taken {
				s.cfg.Log.Info("The chain has this validator's notice of leaving", "height", now.Height)
			}
			taken = true
		case status.NoticeHeight == 0 && (needed || taken):
			taken = true // after H the chain takes no notice, and may still need this vote for L
		case status.NoticeHeight == 0:
			return nil
		default:
			// A notice lapses during a long stay. Other leavers then count on this validator again, so it must not go before a new one stands.
			taken = false
			// A refusal may pass: just after a plan's approval, the chain has yet to record a height that a notice can name.
			if sent, refusal = true, s.sendNotice(now.Height, status); errors.Is(refusal, errRival) {
				return refusal
			}
		}
		select {
		case <-committed: // one block more, so that nobody lacks its vote on the last that needed it
			released = taken && !needed
		case <-ctx.Done():
			switch {
			case needed && !now.Halted && !isRelay(status):
				return errStillNeeded
			case taken:
				return lackOfQuorum(status)
			}
			return cmp.Or(refusal, ctx.Err())
		}
	}
}

// statusSoon tries for as long as a notice may take. A query that fails is no word that the validator can go.
func (s *Sender) statusSoon(ctx context.Context, now Tip) (Status, error) {
	for end := time.Now().Add(timeForNotice(now)); ; {
		status, err := s.status(ctx)
		if err == nil || time.Now().After(end) || !wait.Sleep(ctx, pollInterval) {
			return status, err
		}
	}
}

// isRelay reports whether a node has no validator's key. It may be a sentry, which is often stopped together with its validator.
// Nothing shows whose it is, or even that it is one.
func isRelay(status Status) bool { return status.Unknown }

// lackOfQuorum is for a stop that no wait would make safe. That may be a restart, or the whole set's stop, so it goes ahead.
func lackOfQuorum(status Status) error {
	if status.Needed && status.GaveNotice {
		return errNoQuorum
	}
	return nil
}

func mayGainSeat(status Status) bool {
	return status.NoticeHeight == 0 && status.HeartbeatHeight != 0 && !status.Counted
}
