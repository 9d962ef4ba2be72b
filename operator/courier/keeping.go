package courier

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	// keepEvery is the pause between rounds while a header is missing. A stock node keeps a block for far longer.
	keepEvery = 2 * time.Second
	// slowestKeeping is the longest pause between two tries for one header.
	slowestKeeping = 10 * time.Minute
	// keptWithin is how long a header may be missing before that is a risk.
	keptWithin = 30 * time.Second
)

// headerKeeper gives the chain the header of each handoff and bridge to keep in its state. Then any courier can take a client
// across later, from any node. It is done with a header only when every endpoint has returned it, so no endpoint can end the work.
type headerKeeper struct {
	chain   *ibcclient.Chain
	sender  *dutySender
	feed    *feed
	line    *line
	ledgers []*headerLedger // one for each endpoint
}

func newHeaderKeeper(chain *ibcclient.Chain, sender *dutySender, feed *feed, statusBoard *statusBoard) *headerKeeper {
	k := &headerKeeper{chain: chain, sender: sender, feed: feed, line: statusBoard.line(chain.ID(), "kept headers")}
	for range chain.Endpoints() {
		k.ledgers = append(k.ledgers, &headerLedger{chain: chain})
	}
	return k
}

// run looks again soon after any change of the set, and otherwise now and then, since the feed's endpoint may hide a change.
func (k *headerKeeper) run(ctx context.Context) {
	var set []byte
	var changed, looked time.Time
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		pause = keepEvery
		if v, _ := k.feed.latest(); v.tip != nil && !bytes.Equal(set, v.tip.ValidatorsHash) {
			set, changed = v.tip.ValidatorsHash, time.Now()
		}
		if !looked.After(changed.Add(keepEvery)) || time.Since(looked) > surveyEvery || slices.ContainsFunc(k.ledgers, (*headerLedger).hasWorkDue) {
			looked = time.Now()
			if k.round(ctx) {
				pause = idlePoll
			}
			if ctx.Err() == nil {
				k.line.report(k.risk())
			}
		}
	}
}

// round sends one header at most, since that outdates what the endpoints have said.
func (k *headerKeeper) round(ctx context.Context) (sent bool) {
	due := fromEachEndpoint(ctx, k.chain, func(ctx context.Context) (*unkeptHeader, error) {
		endpoint, _ := k.chain.Chosen(ctx)
		return k.ledgers[endpoint].firstDue(ctx)
	})
	if due = slices.DeleteFunc(due, func(h *unkeptHeader) bool { return h == nil }); len(due) == 0 {
		return false
	}
	// Each endpoint has its turn, or one could keep the others' headers waiting with ones that it makes up.
	h := slices.MinFunc(due, func(a, b *unkeptHeader) int { return a.ledger.served.Compare(b.ledger.served) })
	h.ledger.served = time.Now()
	err := k.keep(ctx, h)
	h.failure = cmp.Or(err, errNotShown)
	return err == nil
}

func (k *headerKeeper) risk() Risk {
	for endpoint, ledger := range k.ledgers {
		if h := ledger.overdue(); h != nil {
			return riskOf(fmt.Errorf("%s does not show the header at %d as kept: %w", k.chain.EndpointName(endpoint), h.Height, h.failure))
		}
	}
	return Risk{}
}

var errNotShown = errors.New("it was sent, and said to be in a block")

// keep tries again ever more slowly once it has paid, or found the header pruned. A refusal is free.
func (k *headerKeeper) keep(ctx context.Context, h *unkeptHeader) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	block, err := k.fetch(ctx, h)
	simulated := false
	if err == nil {
		err = k.send(ibcclient.WithReview(ctx, func(ibcclient.Trial) error { simulated = true; return nil }), h, block)
	}
	h.notBefore = time.Now().Add(2 * keepEvery) // which leaves a round for another header
	if cause := riskOf(err).Cause; block == nil || simulated && cause != Rationed && cause != NoFunds {
		h.pause = min(2*max(h.pause, keepEvery), slowestKeeping)
		h.notBefore = time.Now().Add(h.pause)
	}
	if h.tries++; h.tries%doubtAfter == 0 && block != nil {
		k.chain.Rotate() // the endpoint that takes our transactions may be dropping them
	}
	return err
}

// fetch turns to the other endpoints if the one that misses the header has pruned it.
func (k *headerKeeper) fetch(ctx context.Context, h *unkeptHeader) (*cmttypes.LightBlock, error) {
	if h.copy != nil {
		return h.copy, nil
	}
	copies := fromEachEndpoint(ctx, k.chain, func(ctx context.Context) (*cmttypes.LightBlock, error) { return h.fetch(ctx, k.chain) })
	if len(copies) == 0 {
		return nil, fmt.Errorf("%w: %w", ibcclient.ErrPruned, h.noCopy)
	}
	return slices.MaxFunc(copies, func(a, b *cmttypes.LightBlock) int { return cmp.Compare(powerOf(a, a.Commit), powerOf(b, b.Commit)) }), nil
}

func (k *headerKeeper) send(ctx context.Context, h *unkeptHeader, block *cmttypes.LightBlock) error {
	msg, err := types.NewMsgKeepHandoff(k.sender.Address(), block.SignedHeader)
	if err != nil {
		return err
	}
	what := "bridge"
	if h.Handoff { // anyone with stake can cause bridges, so they have no last resort
		var end context.CancelFunc
		ctx, end = step(ctx, k.sender)
		defer end()
		what = "handoff"
	}
	if _, err = k.sender.Submit(ctx, msg); err == nil {
		k.line.log.Info("gave the chain a "+what+"'s header to keep", "height", h.Height)
	}
	return err
}
