package courier

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	afterHandoff = time.Hour
	// armedFor is how long one sight of a published L counts, since it may be called off. It outlasts a look that hanging endpoints delay.
	armedFor = 2 * time.Minute
)

// season is the time around a handoff, for which most of the gas for packets is kept. One endpoint must not
// begin it, hide it or cut it short, so it goes by the word of all, and where they differ by a proof.
type season struct {
	end atomic.Pointer[time.Time]
}

// lasts reports whether it has begun, and will go on for so long.
func (s *season) lasts(d time.Duration) bool {
	end := s.end.Load()
	return end != nil && time.Until(*end) > d
}

func (s *season) watch(ctx context.Context, chain *host) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = remotePoll {
		if s.lasts(armedFor) {
			continue
		}
		if end := chain.endOfSeason(ctx); time.Now().Before(end) && !s.lasts(time.Until(end)) {
			s.end.Store(&end)
		}
	}
}

// endOfSeason is in the past unless one is known to have begun.
func (h *host) endOfSeason(ctx context.Context) time.Time {
	said := fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (time.Time, error) {
		changeover, err := readNewestHandoff(ctx, h.chain)
		return seasonOf(changeover, time.Now()), err
	})
	if !slices.ContainsFunc(said, time.Now().Before) {
		return time.Time{}
	}
	var granted time.Time // by all, so it holds though nothing can be proven
	if len(said) == h.chain.Endpoints() {
		granted = slices.MinFunc(said, time.Time.Compare)
	}
	if slices.MaxFunc(said, time.Time.Compare).Sub(granted) < remotePoll { // they agree, but for when each answered
		return granted
	}
	for _, linked := range h.linked {
		roots := linked.rootsOf(ctx, h.chain)
		proven := fromEachEndpoint(ctx, h.chain, func(ctx context.Context) (time.Time, error) { return h.provenSeason(ctx, roots) })
		if len(proven) > 0 {
			return slices.MaxFunc(append(proven, granted), time.Time.Compare)
		}
	}
	return granted
}

// provenSeason is content with any one of the clients, or a linked chain's endpoint could prevent every proof.
func (h *host) provenSeason(ctx context.Context, roots []*ibcclient.Client) (time.Time, error) {
	claimed, err := readNewestHandoff(ctx, h.chain)
	if err != nil {
		return time.Time{}, err
	}
	tip, err := h.chain.Tip(ctx)
	if err != nil {
		return time.Time{}, err
	}
	if !slices.ContainsFunc(roots, func(root *ibcclient.Client) bool { return root.Verify(ctx, h.chain, tip) == nil }) {
		return time.Time{}, errors.New("no client could be led to the tip")
	}
	changeover, err := proveChangeover(ctx, h.chain, tip, claimed.Id)
	return seasonOf(changeover, tip.Time), err
}

// proveChangeover gives an idle one if there is none with the id.
func proveChangeover(ctx context.Context, chain *ibcclient.Chain, at *cmttypes.LightBlock, id uint64) (changeover types.Changeover, _ error) {
	stored, err := chain.Prove(ctx, at, types.StoreKey, types.ChangeoverKey(id))
	if err == nil {
		err = changeover.Unmarshal(stored.Value)
	}
	return changeover, err
}

// readNewestHandoff is the last changeover that is armed or has swapped, or else an idle one.
func readNewestHandoff(ctx context.Context, chain *ibcclient.Chain) (types.Changeover, error) {
	history, err := readHistory(ctx, chain)
	for _, changeover := range slices.Backward(history) {
		if changeover.Phase == types.PhaseArmed || changeover.Phase.Swapped() {
			return changeover, nil
		}
	}
	return types.Changeover{}, err
}

// seasonOf is when a changeover's ends, by what it was at some time.
func seasonOf(changeover types.Changeover, at time.Time) time.Time {
	switch {
	case changeover.Phase == types.PhaseArmed, changeover.Phase == types.PhaseCommitted:
		return at.Add(armedFor)
	case changeover.Phase.Swapped():
		return changeover.SwitchTime.Add(afterHandoff)
	}
	return time.Time{}
}
