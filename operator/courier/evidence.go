package courier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	witnessPace = time.Second
	maxCharges  = 1000 // on the word of one endpoint
	// witnessTurn is how long one endpoint's blocks are searched at a time, so that a slow one holds up no other for long.
	witnessTurn = 30 * time.Second
)

// evidenceWatcher brings the provider the evidence that the chain's blocks hold against the provider's validators.
// The chain cannot punish them, and the provider does so only when someone shows it the signatures.
type evidenceWatcher struct {
	chain, provider *host
	line            *line
	witnesses       []witness     // by the chain's endpoints
	unbonding       time.Duration // the chain's, once it has been read
}

func newEvidenceWatcher(chain, provider *host, statusBoard *statusBoard) *evidenceWatcher {
	return &evidenceWatcher{
		chain: chain, provider: provider, line: statusBoard.line(provider.chain.ID(), "evidence"),
		witnesses: make([]witness, chain.chain.Endpoints()),
	}
}

func (w *evidenceWatcher) run(ctx context.Context) {
	var trouble backoff
	var turns ibcclient.Turns
	for wait.Sleep(ctx, witnessPace) {
		err, inTurn := w.scan(ctx), turns.Begin(ctx, w.chain.chain)
		for i := range w.witnesses {
			err = errors.Join(err, w.submit(inTurn, &w.witnesses[i]))
		}
		if trouble.note(ctx, err) {
			w.line.report(riskOf(cmp.Or(err, w.blindSpot(inTurn)))) // a blind spot is no reason to change endpoints
		}
		trouble.backOff(ctx, &turns)
	}
}

// scan searches each endpoint's blocks. It fails only if all of them do.
func (w *evidenceWatcher) scan(ctx context.Context) error {
	failures := make([]error, len(w.witnesses))
	var scanning sync.WaitGroup
	for i := range w.witnesses {
		scanning.Go(func() { failures[i] = w.witnesses[i].search(w.chain.chain.Only(ctx, i), w.chain.chain) })
	}
	scanning.Wait()
	if slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// blindSpot fails if no endpoint can give some block that is recent enough for an offender's stake to be bonded still.
func (w *evidenceWatcher) blindSpot(ctx context.Context) error {
	var newest stretch
	for _, one := range w.witnesses {
		for _, s := range one.unsearched {
			if s.failure != nil && s.last > newest.last && !slices.ContainsFunc(w.witnesses, func(other witness) bool { return other.covers(s.last) }) {
				newest = s
			}
		}
	}
	if newest.failure == nil {
		return nil
	}
	if status, err := types.NewQueryClient(w.chain.chain).Status(ctx, &types.QueryStatusRequest{}); err == nil {
		w.unbonding = status.UnbondingTime
	}
	if w.unbonding > 0 && time.Since(newest.madeBy) > w.unbonding {
		return nil
	}
	return knownRisk{NoPath, fmt.Sprintf("no endpoint can give block %d, so evidence from there down to block %d may go unpunished: %v", newest.last, newest.first, newest.failure)}
}

// submit puts a witness's charges to the provider, as many as there is time for.
func (w *evidenceWatcher) submit(ctx context.Context, of *witness) error {
	var failures []error
	began := time.Now()
	for left := len(of.charges); left > 0 && time.Since(began) < witnessTurn; left-- {
		c := of.charges[0]
		err := c.press(ctx, w.provider, func(ctx context.Context) error {
			err := c.submit(ctx, w.chain, w.provider)
			if err == nil {
				w.line.paid("the provider punished", "offence", c.offence)
			}
			return err
		})
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", c.offence, err))
		}
		if of.charges = of.charges[1:]; !c.closed(w.provider) {
			of.charges = append(of.charges, c)
		}
	}
	return errors.Join(failures...)
}
