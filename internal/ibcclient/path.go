package ibcclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	cmtmath "github.com/cometbft/cometbft/libs/math"
	cmttypes "github.com/cometbft/cometbft/types"
)

// Style is how hard a relayer tries to bring a light client to a height.
type Style int

const (
	// Bisect searches for the headers in between that the client needs.
	Bisect Style = iota
	// Skip offers only the newest header, as several real relayers do.
	Skip
)

// maxHops bounds one search. At a trust level of two-thirds or less, each hop replaces
// much of the stake. A client that asks for more may skip no header.
const maxHops = 256

// ErrNoPath means that the client would refuse the header, and that the style found no way round.
var ErrNoPath = errors.New("the client cannot trust the header")

// ErrLongPath is an [ErrNoPath] that comes with the first hops of a path, which is too long for one search or for its context.
// A search from their end will get further.
var ErrLongPath = fmt.Errorf("%w yet", ErrNoPath)

// ErrPruned is an [ErrNoPath] that a header which no endpoint has might have mended.
var ErrPruned = fmt.Errorf("%w without one that is pruned", ErrNoPath)

// Source serves one chain's light blocks. [Chain] is one.
type Source interface {
	LightBlock(ctx context.Context, height int64) (*cmttypes.LightBlock, error)
	Validators(ctx context.Context, height int64, hash []byte) (*cmttypes.ValidatorSet, error)
	Landmarks(ctx context.Context) ([]Landmark, error) // by height
}

// Trust is what a light client believes after accepting a header.
type Trust struct {
	Height int64
	Next   *cmttypes.ValidatorSet // the validators of Height+1
	Level  cmtmath.Fraction       // more than this share of Next must sign a later header
}

// Reaches reports whether the client would accept the block in one step, clocks aside.
func (t Trust) Reaches(block *cmttypes.LightBlock) bool {
	switch {
	case block.Height <= t.Height:
		return false
	case block.Height == t.Height+1:
		return bytes.Equal(block.ValidatorsHash, t.Next.Hash())
	default:
		return t.Next.VerifyCommitLightTrusting(block.ChainID, block.Commit, t.Level) == nil
	}
}

// Hop is one update of a client: a block, and the trust from which it is reached.
type Hop struct {
	From Trust
	To   *cmttypes.LightBlock
}

// Beyond is the block that takes a client past a handoff's. That is the next one or, if the source cannot give it, the tip.
// A relayer that looks for a block's proposer in the next set, as IBC Eureka's does, can do nothing with a client that is left at a handoff.
func Beyond(ctx context.Context, source Source, handoff int64, tip *cmttypes.LightBlock) *cmttypes.LightBlock {
	if tip.Height > handoff+1 {
		if block, err := source.LightBlock(ctx, handoff+1); err == nil {
			return block
		}
	}
	return tip
}

// FindPath returns the hops that take a client to target, the last of which ends there. Each goes
// as far as it can, so across a total change of validators the path is the handoff block and target.
// It tries the source's landmarks first, and goes round the heights that the source has pruned.
func FindPath(ctx context.Context, source Source, from Trust, target *cmttypes.LightBlock, style Style) ([]Hop, error) {
	var path []Hop
	search := pivotSearch{source: source}
	for found := 0; !from.Reaches(target); found++ {
		if style == Skip {
			return nil, fmt.Errorf("%w: from height %d to %d", ErrNoPath, from.Height, target.Height)
		}
		if found == maxHops {
			return path, unfinished(from, target)
		}
		var next *cmttypes.ValidatorSet
		pivot, err := search.farthest(ctx, from, target.Height)
		if err == nil {
			next, err = source.Validators(ctx, pivot.Height+1, pivot.NextValidatorsHash)
		}
		if err != nil && len(path) > 0 && ctx.Err() != nil {
			return path, unfinished(from, target)
		} else if err != nil {
			return nil, err
		}
		// A source that forges the headers beyond each pivot could otherwise have every true one paid for.
		for len(path) > 0 && path[len(path)-1].From.Reaches(pivot) {
			from, path = path[len(path)-1].From, path[:len(path)-1]
		}
		path = append(path, Hop{from, pivot})
		from = Trust{Height: pivot.Height, Next: next, Level: from.Level}
	}
	return append(path, Hop{from, target}), nil
}

func unfinished(reached Trust, target *cmttypes.LightBlock) error {
	return fmt.Errorf("%w: the search got only to height %d of %d", ErrLongPath, reached.Height, target.Height)
}
