package courier

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/light"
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

// season is the time around a handoff, for which most of a link's gas for packets is kept. One endpoint must not
// begin it, hide it or cut it short, so it goes by the word of all, and where they differ by a proof.
//
// A courier has no trusted header, so it cannot tell which chain is the true one if the link's clients follow two.
// A proof that only some of them take therefore opens no more than the part that is kept for the endpoint that gave it.
type season struct {
	linked *host
	whole  opening
	parts  []opening // by the endpoints of the chain that changes hands
}

// opening is the time for which some of that gas may be spent.
type opening struct {
	end atomic.Pointer[time.Time]
}

// lasts reports whether it has begun, and will go on for so long.
func (o *opening) lasts(d time.Duration) bool {
	end := o.end.Load()
	return end != nil && time.Until(*end) > d
}

func (o *opening) extend(end time.Time) {
	for old := o.end.Load(); old == nil || end.After(*old); old = o.end.Load() {
		o.end.CompareAndSwap(old, &end)
	}
}

func watchSeasons(ctx context.Context, chain *ibcclient.Chain, seasons []*season) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = remotePoll {
		if due := slices.DeleteFunc(slices.Clone(seasons), func(s *season) bool { return s.whole.lasts(armedFor) }); len(due) > 0 {
			lookForHandoff(ctx, chain, due)
		}
	}
}

func lookForHandoff(ctx context.Context, chain *ibcclient.Chain, seasons []*season) {
	said := fromEachEndpoint(ctx, chain, func(ctx context.Context) (time.Time, error) {
		changeover, err := readNewestHandoff(ctx, chain)
		return seasonOf(changeover, time.Now()), err
	})
	if !slices.ContainsFunc(said, time.Now().Before) {
		return
	}
	var granted time.Time // by all, so it holds though nothing can be proven
	if len(said) == chain.Endpoints() {
		granted = slices.MinFunc(said, time.Time.Compare)
	}
	agreed := slices.MaxFunc(said, time.Time.Compare).Sub(granted) < remotePoll // but for when each answered
	var proving sync.WaitGroup
	for _, s := range seasons {
		if s.whole.extend(granted); !agreed {
			proving.Go(func() { s.seekProofs(ctx, chain) })
		}
	}
	proving.Wait()
}

// seekProofs reads the clients before any tip, since one that is past a header cannot be led to it.
func (s *season) seekProofs(ctx context.Context, chain *ibcclient.Chain) {
	juries := fromEachEndpoint(ctx, s.linked.chain, func(ctx context.Context) (jury, error) { return s.linked.juryOn(ctx, chain), nil })
	var proving sync.WaitGroup
	for endpoint := range s.parts {
		proving.Go(func() { s.hearProof(chain.Only(ctx, endpoint), chain, juries, &s.parts[endpoint]) })
	}
	proving.Wait()
}

// hearProof opens an endpoint's part as soon as one client takes its proof, so that no other can hold that up.
func (s *season) hearProof(ctx context.Context, chain *ibcclient.Chain, juries []jury, part *opening) {
	proving, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	tip, changeover, err := claimedHandoff(proving, chain)
	if err != nil {
		return
	}
	end, endInAStall := seasonOf(changeover, tip.Time), seasonOf(changeover, time.Now())
	if !time.Now().Before(endInAStall) && !time.Now().Before(end) {
		return
	}
	var taken, doubted atomic.Bool
	var verifying sync.WaitGroup
	for _, j := range juries {
		verifying.Go(func() {
			if !j.complete {
				doubted.Store(true)
			}
			for _, client := range j.clients {
				if client.Verify(proving, chain, tip) == nil {
					taken.Store(true)
					part.extend(end)
				} else {
					doubted.Store(true)
				}
			}
		})
	}
	if verifying.Wait(); !doubted.Load() {
		s.whole.extend(end)
	}
	// An old tip may be a replay, while all that could show so are away. So it opens no more than the part.
	if taken.Load() && endInAStall.Sub(end) > armedFor/2 && isStalledAt(ctx, chain, tip) {
		part.extend(endInAStall)
	}
}

// isStalledAt reports whether no endpoint can show a block that follows from the tip. It has time of its own, which the tip's endpoint cannot use up.
func isStalledAt(ctx context.Context, chain *ibcclient.Chain, tip *cmttypes.LightBlock) bool {
	next, err := chain.Validators(ctx, tip.Height+1, tip.NextValidatorsHash)
	if err != nil {
		return false
	}
	trust := ibcclient.Trust{Height: tip.Height, Next: next, Level: light.DefaultTrustLevel}
	return len(fromEachEndpoint(ctx, chain, func(ctx context.Context) ([]ibcclient.Hop, error) {
		later, err := chain.Tip(ctx)
		if err != nil {
			return nil, err
		}
		return ibcclient.FindPath(ctx, chain, trust, later, ibcclient.Bisect)
	})) == 0
}

// jury is the named clients of a chain that are live, as one endpoint of a linked chain shows them.
type jury struct {
	clients  []*ibcclient.Client
	complete bool // there are some, and none is left out, so an honest endpoint's has the true one
}

func (h *host) juryOn(ctx context.Context, chain *ibcclient.Chain) (j jury) {
	ids, err := h.clientsOf(ctx, chain.ID())
	for _, id := range ids {
		client, unread := h.chain.Client(ctx, id)
		if err = cmp.Or(err, unread); unread != nil || beyondHelp(client, time.Now()) {
			continue
		}
		j.clients = append(j.clients, client)
	}
	j.complete = err == nil && len(j.clients) > 0
	return j
}

// claimedHandoff is an endpoint's tip, and the newest handoff as it proves it under that. The tip may be of a false chain.
func claimedHandoff(ctx context.Context, chain *ibcclient.Chain) (*cmttypes.LightBlock, types.Changeover, error) {
	claimed, err := readNewestHandoff(ctx, chain)
	if err != nil {
		return nil, types.Changeover{}, err
	}
	tip, err := chain.Tip(ctx)
	if err != nil {
		return nil, types.Changeover{}, err
	}
	changeover, err := proveChangeover(ctx, chain, tip, claimed.Id)
	return tip, changeover, err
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
