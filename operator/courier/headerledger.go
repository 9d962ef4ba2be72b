package courier

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/x/changeover/types"
)

// headerLedger is what one endpoint has said of the headers that the chain should keep. Its methods need that endpoint's context.
type headerLedger struct {
	chain   *ibcclient.Chain
	height  int64
	moved   time.Time
	settled map[int64]bool  // it has returned the header, or no client can use that
	unkept  []*unkeptHeader // handoffs first, then those tried least, then the newest
	served  time.Time       // when one of them was last tried
}

// unkeptHeader is a landmark whose header an endpoint has yet to return.
type unkeptHeader struct {
	ibcclient.Landmark
	ledger *headerLedger
	since  time.Time
	copy   *cmttypes.LightBlock // the endpoint's own, if it has one
	noCopy error

	tries     int
	failure   error // of the last try
	pause     time.Duration
	notBefore time.Time
}

func (h *unkeptHeader) due() bool { return !time.Now().Before(h.notBefore) }

func (l *headerLedger) hasWorkDue() bool { return slices.ContainsFunc(l.unkept, (*unkeptHeader).due) }

// overdue leaves out a bridge that is pruned, as most are when a courier first starts. A client that needs one says so.
func (l *headerLedger) overdue() *unkeptHeader {
	for _, h := range l.unkept {
		if h.failure != nil && time.Since(h.since) > keptWithin && (h.Handoff || !errors.Is(h.failure, ibcclient.ErrPruned)) {
			return h
		}
	}
	return nil
}

// firstDue asks the endpoint again, and gives the header to send on its word, if any. The word of one that has stopped is of the past.
func (l *headerLedger) firstDue(ctx context.Context) (*unkeptHeader, error) {
	height, err := l.chain.Height(ctx)
	if err != nil || height == l.height {
		if time.Since(l.moved) > keptWithin {
			l.unkept = nil
		}
		return nil, err
	}
	l.height, l.moved = height, time.Now()
	landmarks, err := l.chain.Landmarks(ctx)
	if err != nil && len(landmarks) == 0 {
		return nil, err
	}
	l.list(landmarks)
	for _, h := range slices.Clone(l.unkept) {
		if h.Height >= height || !h.due() { // the next block has the fullest commit
			continue
		}
		switch settled, err := l.check(ctx, h); {
		case err != nil:
			h.failure = err
		case settled:
			l.settled[h.Height], l.unkept = true, slices.DeleteFunc(l.unkept, func(other *unkeptHeader) bool { return other == h })
		default:
			return h, nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// list remembers only what the endpoint lists now, since a list can be made up.
func (l *headerLedger) list(landmarks []ibcclient.Landmark) {
	earlier := map[int64]*unkeptHeader{}
	for _, h := range l.unkept {
		earlier[h.Height] = h
	}
	settled := map[int64]bool{}
	var handoffs, bridges []*unkeptHeader
	for _, landmark := range slices.Backward(landmarks) {
		if settled[landmark.Height] = l.settled[landmark.Height]; settled[landmark.Height] || len(landmark.Hash) == 0 {
			continue
		}
		h := earlier[landmark.Height]
		if h == nil {
			h = &unkeptHeader{ledger: l, since: time.Now()}
		}
		if h.Landmark = landmark; h.Handoff {
			handoffs = append(handoffs, h)
		} else {
			bridges = append(bridges, h)
		}
	}
	byTries := func(a, b *unkeptHeader) int { return cmp.Compare(a.tries, b.tries) }
	slices.SortStableFunc(handoffs, byTries)
	slices.SortStableFunc(bridges, byTries)
	l.settled, l.unkept = settled, slices.Concat(handoffs, bridges)
}

// check reports whether the module returns the header with as full a commit as the endpoint has, or has no use for it.
func (l *headerLedger) check(ctx context.Context, h *unkeptHeader) (settled bool, _ error) {
	switch h.copy, h.noCopy = h.fetch(ctx, l.chain); {
	case errors.Is(h.noCopy, errOtherBlock): // the chain has begun its heights again
		return true, nil
	case ibcclient.LacksHeight(h.noCopy):
		set, err := l.pastSet(ctx, h.Height, nil)
		if err != nil || set == nil {
			return err == nil, err
		}
		next, err := l.pastSet(ctx, h.Height+1, nil)
		return err == nil && bytes.Equal(set, next), err
	case h.noCopy != nil:
		return false, h.noCopy
	case bytes.Equal(h.copy.ValidatorsHash, h.copy.NextValidatorsHash):
		return true, nil
	}
	reply, err := types.NewQueryClient(l.chain).HandoffHeader(ctx, &types.QueryHandoffHeaderRequest{Height: h.Height})
	if ibcclient.IsNotFound(err) || lacksModule(err) {
		set, err := l.pastSet(ctx, h.Height, h.copy.ValidatorsHash)
		return err == nil && set == nil, err
	} else if err != nil {
		return false, err
	}
	kept, err := types.ParseSignedHeader(reply.SignedHeader)
	return err == nil && bytes.Equal(kept.Hash(), h.Hash) && powerOf(h.copy, kept.Commit) >= powerOf(h.copy, h.copy.Commit), nil
}

// pastSet is the hash of the set that the module has for a height. It is nil if the set is older than any client's trust, or than the genesis.
// The question names a state, or a node that lags behind the same address would deny a set that it has yet to see.
func (l *headerLedger) pastSet(ctx context.Context, height int64, hash cmtbytes.HexBytes) ([]byte, error) {
	reply, err := types.NewQueryClient(l.chain.At(l.height-1)).PastValidators(ctx, &types.QueryPastValidatorsRequest{Height: height, ValidatorsHash: hash.String()})
	if ibcclient.IsNotFound(err) || lacksModule(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	set, err := ibcclient.SetOf(reply)
	if err != nil {
		return nil, err
	}
	return set.Hash(), nil
}

var errOtherBlock = errors.New("the block of that height is not the one that the chain names")

// fetch checks every signature, as the module will.
func (h *unkeptHeader) fetch(ctx context.Context, chain *ibcclient.Chain) (*cmttypes.LightBlock, error) {
	block, err := chain.WithFormerIDs().LightBlock(ctx, h.Height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(block.Hash(), h.Hash) {
		return nil, errOtherBlock
	}
	if err := block.ValidatorSet.VerifyCommit(block.ChainID, block.Commit.BlockID, block.Height, block.Commit); err != nil {
		return nil, err
	}
	return block, nil
}

// powerOf is that of a commit's precommits for the block.
func powerOf(block *cmttypes.LightBlock, commit *cmttypes.Commit) (power int64) {
	for i, validator := range block.ValidatorSet.Validators {
		if i < len(commit.Signatures) && commit.Signatures[i].BlockIDFlag == cmttypes.BlockIDFlagCommit {
			power += validator.VotingPower
		}
	}
	return power
}
