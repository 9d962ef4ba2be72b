package courier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
)

const (
	surveyEvery  = 30 * time.Second
	troubledPace = 2 * time.Second // of surveys, while something is wrong
	rereadEvery  = 30 * time.Second
	doubtAfter   = 5 // refusals in a row
)

// link looks after the clients that one host has of one chain. Every link, and every client of
// it, has a goroutine of its own, so that none waits for another.
type link struct {
	host        *host
	feed        *feed
	statusBoard *statusBoard
	eagerness   float64
	common      *budget
	lastResort  *lastResort

	surveys ibcclient.Turns
}

// run surveys the host now and then, and starts an updater for each named client that it finds to follow the chain.
func (l *link) run(ctx context.Context) {
	updaters := newCrew(2*len(l.host.config.Clients), l.keep)
	defer updaters.dismiss()
	line := l.statusBoard.line(l.host.chain.ID(), "link to "+l.feed.chain.ID())

	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		ids, risk := l.survey(ctx)
		updaters.muster(ctx, ids, risk.Cause != Unreachable && risk.Cause != Refused)
		if ctx.Err() == nil {
			line.report(risk)
		}
		pause = surveyEvery
		if risk.Cause != "" {
			pause = troubledPace
		}
	}
}

func (l *link) keep(ctx context.Context, id string) {
	k := &clientUpdater{link: l, id: id, line: l.statusBoard.line(l.host.chain.ID(), "client "+id)}
	l.feed.each(ctx, func(v view) { k.visit(pace.As(ctx, pace.Vital), v) })
	k.line.remove()
}

func (l *link) survey(ctx context.Context) ([]string, Risk) {
	ctx = l.surveys.Begin(ctx, l.host.chain)
	defer l.surveys.End()
	if _, err := l.host.chain.Latest(ctx); err != nil {
		return nil, riskOf(err)
	}
	ids, err := l.host.clientsOf(ctx, l.feed.chain.ID())
	if err == nil && len(ids) == 0 {
		return nil, Risk{NoClient, fmt.Sprintf("none of the named clients follows %s: run `changeover courier name-clients`, or after a restart under a new id, have them recovered", l.feed.chain.ID())}
	}
	return ids, riskOf(err)
}

// clientUpdater keeps one client able to skip to the tip.
type clientUpdater struct {
	*link
	id   string
	line *line

	reading  clientReading // the last, by which it acts
	shown    clientReading // the last that was not outdated, by which it reports
	standing standing
	read     time.Time // when standing was; zero if it must be read again
	readSet  []byte    // the hash of the tip's validators then
	trouble  backoff
	paidTo   int64 // the height to which the last update took it, until it is next read
	lastPaid payment
	turns    ibcclient.Turns // of the host's endpoints
	resorts  int             // turns taken at the last resort
}

// payment is an update that was seen in a block.
type payment struct {
	to int64
	at time.Time
}

// precedesPayment reports whether a reading is from before the last payment. An endpoint that has yet to see that would have it made again
// at each of its turns. Our clock may be fast, so it decides alone only for a while.
func (k *clientUpdater) precedesPayment(r clientReading) bool {
	paid := k.lastPaid
	return r.hostTime.Before(paid.at) && (r.outdatedBy(k.shown) || r.client.Height() < paid.to && time.Since(paid.at) < laggingAfter)
}

func (k *clientUpdater) visit(ctx context.Context, v view) {
	err := k.tend(ctx, v)
	justUpdated := err == nil && k.paidTo > 0 // so the reading is of the past
	if k.trouble.note(ctx, err) && !justUpdated {
		k.line.reportClient(k.shown.client, k.shown.risk(err))
	}
	// Our copy of a header may be spoiled where we do not look.
	if k.trouble%doubtAfter == 0 && riskOf(err).Cause == Refused {
		k.feed.doubt(v)
	}
	k.trouble.backOff(ctx, &k.turns)
}

// tend costs the host nothing for most views: what was last read of the client is enough to show
// that all is well. Money is spent only on a fresh reading.
func (k *clientUpdater) tend(ctx context.Context, v view) error {
	if k.readingHolds(v) {
		if need, _ := k.decide(v); need == needNothing && !k.standing.contradicts(v.tip) {
			return nil
		}
	}
	ctx = k.turns.Begin(ctx, k.host.chain) // only now, so that every turn has a reading
	if err := k.reread(ctx, v); err != nil {
		return err
	}
	if k.standing.contradicts(v.tip) {
		k.feed.doubt(v)
		return fmt.Errorf("%w: it is at height %d, yet older than the tip at %d", ibcclient.ErrNoPath, k.standing.trust.Height, v.tip.Height)
	}
	paidTo := k.paidTo
	k.paidTo = 0
	need, target := k.decide(v)
	if need == needNothing {
		return nil
	}
	k.read = time.Time{} // whatever comes of it, the client may have moved
	if k.precedesPayment(k.reading) {
		k.turns.End()
		return nil
	}
	if k.standing.trust.Height < paidTo {
		k.turns.End() // before paying again
		return fmt.Errorf("it was updated to height %d, yet is said to be at %d", paidTo, k.standing.trust.Height)
	}
	path, err := k.findPath(ctx, need, target)
	if err != nil { // a path that has no end yet may lead to a forged block, too
		k.feed.doubt(v)
	}
	if len(path.msgs) == 0 && err != nil && need == needHandoff {
		need, path = k.pathAround(ctx, v.tip, target.Height, err)
	}
	if len(path.msgs) == 0 {
		return err
	}
	err = k.update(ctx, need, path, func(trial ibcclient.Trial) error { return chargeUpdate(trial, k.common, commonlyBelieved) })
	// Most relayers can go on from the handoff header, so the next is not worth the reserve.
	if unpaid := errors.Is(err, relay.ErrOverBudget) || errors.Is(err, errTooDear); unpaid && need != needBeyond {
		return k.resort(ctx, err)
	}
	return err
}

// readingHolds is false once the client should have expired, since only the host can say that it has.
func (k *clientUpdater) readingHolds(v view) bool {
	r := k.reading
	return time.Since(k.read) < rereadEvery && bytes.Equal(k.readSet, v.tip.ValidatorsHash) && beyondHelp(r.client, r.now()) == beyondHelp(r.client, r.hostTime)
}

func (k *clientUpdater) decide(v view) (need, *cmttypes.LightBlock) {
	maxAge := refreshAge(k.standing.client.State.TrustingPeriod, time.Duration(k.host.config.Refresh), k.eagerness)
	return decide(k.standing, v, k.reading.now(), maxAge)
}

func (k *clientUpdater) reread(ctx context.Context, v view) error {
	k.read = time.Time{}
	r, err := k.host.readClient(ctx, k.id)
	if err != nil {
		return err
	}
	k.reading, k.standing = r, standing{client: r.client}
	if !r.outdatedBy(k.shown) {
		k.shown = r
	}
	if !beyondHelp(r.client, r.hostTime) {
		if k.standing.trust, err = r.client.Trust(ctx, k.feed.chain); err != nil {
			return fmt.Errorf("%w: %w", ibcclient.ErrNoPath, err)
		}
	}
	k.read, k.readSet = time.Now(), v.tip.ValidatorsHash
	return nil
}

// path is updates of a client, and the height to which they take it.
type path struct {
	msgs []sdk.Msg
	to   int64
}

// findPath may give the beginning of one with its error, and the rest is then for the next visit.
// It has a limit, or an endpoint that answered each of its many questions slowly could keep the client waiting for hours.
func (k *clientUpdater) findPath(ctx context.Context, need need, target *cmttypes.LightBlock) (found path, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if need == needBeyond {
		target = ibcclient.Beyond(ctx, k.feed.chain, k.standing.trust.Height, target)
	}
	if need.endsAtTip() { // any other header stays the same, so the host's clock catches up with it
		newest, err := k.standing.client.WithinDrift(ctx, k.feed.chain, target, k.reading.hostTime)
		if err != nil {
			return path{}, err
		}
		recent := view{tip: newest}
		if need == needBypass {
			recent.pruned = target.Height
		}
		if need, target = k.decide(recent); need == needNothing {
			return path{}, nil
		}
	}
	hops, unfinished := ibcclient.FindPath(ctx, k.feed.chain, k.standing.trust, target, ibcclient.Bisect)
	if unfinished == nil {
		hops = need.worthPaying(hops)
	}
	for _, hop := range hops {
		msg, err := hop.Update(k.id, k.host.sender.Address())
		if err != nil {
			return path{}, err
		}
		found = path{append(found.msgs, msg), hop.To.Height}
	}
	return found, unfinished
}

// pathAround keeps a client that cannot be led to a handoff from expiring, if it can do without that header.
// The handoff may be forged, so it is no reason to pay unless the way to it is pruned.
func (k *clientUpdater) pathAround(ctx context.Context, tip *cmttypes.LightBlock, handoff int64, failure error) (need, path) {
	rest := view{tip: tip}
	if errors.Is(failure, ibcclient.ErrPruned) {
		rest.pruned = handoff
	}
	need, target := k.decide(rest)
	// A search for the tip would fail as that one did, and as slowly, unless it was for want of a pruned header.
	if need == needNothing || rest.pruned == 0 && !k.standing.canSkipTo(tip) {
		return needNothing, path{}
	}
	found, _ := k.findPath(ctx, need, target)
	return need, found
}

func (k *clientUpdater) update(ctx context.Context, need need, path path, charge ibcclient.Review) error {
	review := func(trial ibcclient.Trial) error {
		err := charge(trial)
		if err != nil && len(trial.Msgs) > 1 {
			return fmt.Errorf("%w: %w", ibcclient.ErrSendFewer, err)
		}
		return err
	}
	if err := ibcclient.SubmitUpdates(ibcclient.WithReview(ctx, review), k.host.sender, path.msgs); err != nil {
		return err
	}
	k.paidTo, k.lastPaid = path.to, payment{path.to, time.Now()}
	k.line.paid("updated the client", "need", need, "from", k.standing.trust.Height, "to", k.paidTo, "headers", len(path.msgs))
	return nil
}
