package join

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/light"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	maxClockDrift = 10 * time.Second
	maxVerified   = 1000
	// headersPerStride are asked for at once on the way down from a verified block.
	headersPerStride = 10 * headersPerPage
)

// verified are the blocks that one server has proven, lowest first.
type verified []*cmttypes.LightBlock

func byHeight(block *cmttypes.LightBlock, height int64) int { return cmp.Compare(block.Height, height) }

func (v verified) atOrBelow(height int64) *cmttypes.LightBlock {
	i, found := slices.BinarySearchFunc(v, height, byHeight)
	if found {
		return v[i]
	} else if i > 0 {
		return v[i-1]
	}
	return nil
}

// keep makes room by dropping a block from the middle, and never the trusted one.
func (s *server) keep(block *cmttypes.LightBlock) {
	if len(s.verified) >= maxVerified {
		i := len(s.verified) / 2
		if s.verified[i].Height == s.trust.Height {
			i++
		}
		s.verified = slices.Delete(s.verified, i, i+1)
	}
	if i, found := slices.BinarySearchFunc(s.verified, block.Height, byHeight); !found {
		s.verified = slices.Insert(s.verified, i, block)
	}
}

// begin fetches the trusted block, if the server has not given it yet.
func (s *server) begin(ctx context.Context) error {
	if len(s.verified) > 0 {
		return nil
	}
	_, err := s.blockWithHash(ctx, s.trust.Height, s.trust.Hash)
	return err
}

func (s *server) blockWithHash(ctx context.Context, height int64, trustedHash []byte) (*cmttypes.LightBlock, error) {
	block, err := s.unverified(ctx, height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(block.Hash(), trustedHash) {
		return nil, fmt.Errorf("its block %d has the hash %X, and not %X", height, block.Hash(), trustedHash)
	}
	if err := block.ValidatorSet.VerifyCommitLight(block.ChainID, block.Commit.BlockID, height, block.Commit); err != nil {
		return nil, err
	}
	s.keep(block)
	return block, nil
}

// tip is the highest block that the server has proven, now or before.
func (s *server) tip(ctx context.Context) (*cmttypes.LightBlock, error) {
	s.fetch(ctx, 0)
	unrooted := s.begin(ctx)
	latest, err := s.unverified(ctx, 0)
	if s.latest = latest; unrooted != nil || err != nil {
		return nil, cmp.Or(unrooted, err)
	}
	s.lead = time.Until(latest.Time)
	highest := s.verified[len(s.verified)-1]
	if latest.Height <= highest.Height {
		return highest, nil
	}
	return s.blockAbove(ctx, highest, latest)
}

// block returns the chain's block at a height.
func (s *server) block(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	if height <= 0 {
		return nil, fmt.Errorf("there is no block %d", height)
	}
	if err := s.begin(ctx); err != nil {
		return nil, err
	}
	known := s.verified.atOrBelow(height)
	switch {
	case known != nil && known.Height == height:
		return known, nil
	case height < s.trust.Height:
		return s.descend(ctx, height)
	}
	block, err := s.unverified(ctx, height)
	if err != nil {
		return nil, err
	}
	return s.blockAbove(ctx, known, block)
}

func (s *server) blockAbove(ctx context.Context, trusted, block *cmttypes.LightBlock) (*cmttypes.LightBlock, error) {
	if err := s.climb(ctx, trusted, block); err != nil {
		return nil, err
	}
	return block, nil
}

// climb verifies a block from a lower one. Where too few of the same validators have signed both, it goes by one halfway.
func (s *server) climb(ctx context.Context, trusted, block *cmttypes.LightBlock) error {
	// The chain's clock counts if that is ahead, or no header near the tip could be verified. A later
	// time only makes trust expire sooner, so a server that lies about it can cause its own failure and no more.
	now := time.Now().Add(max(0, s.lead))
	for pending := []*cmttypes.LightBlock{block}; len(pending) > 0; {
		next := pending[len(pending)-1]
		err := light.Verify(trusted.SignedHeader, trusted.ValidatorSet, next.SignedHeader, next.ValidatorSet, s.trust.Period, now, maxClockDrift, light.DefaultTrustLevel)
		if err == nil {
			s.keep(next) // so that a climb which is cut short need not begin again
			trusted, pending = next, pending[:len(pending)-1]
			continue
		}
		if !errors.As(err, &light.ErrNewValSetCantBeTrusted{}) {
			return err
		}
		halfway, err := s.unverified(ctx, trusted.Height+(next.Height-trusted.Height)/2)
		if err != nil {
			return err
		}
		pending = append(pending, halfway)
	}
	return nil
}

// descend goes down to a height from the nearest verified block above it, by the hash that each has of its parent.
func (s *server) descend(ctx context.Context, height int64) (*cmttypes.LightBlock, error) {
	i, _ := slices.BinarySearchFunc(s.verified, height, byHeight)
	block := s.verified[i]
	for block.Height > height {
		child := block.Header
		for _, header := range s.headers(ctx, child.Height-1, min(child.Height-1-height, headersPerStride)) {
			if header.Height <= height || !bytes.Equal(header.Hash(), child.LastBlockID.Hash) {
				break
			}
			child = header
		}
		var err error
		if block, err = s.blockWithHash(ctx, child.Height-1, child.LastBlockID.Hash); err != nil {
			return nil, err
		}
	}
	return block, nil
}
