package swarm

import (
	"bytes"
	"context"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// appHashes are the app hashes of a run of heights. They are read from headers that
// lead by their hashes to one that the light client trusts, so no more signatures need checking.
type appHashes struct {
	top        int64    // the trusted header's height
	downwards  [][]byte // from top-1 on: a block's app hash is in the next one's header
	parentHash []byte   // of the lowest header so far
}

func newAppHashes(trusted *cmttypes.Header) *appHashes {
	return &appHashes{trusted.Height, [][]byte{trusted.AppHash}, trusted.LastBlockID.Hash}
}

// lowest is the lowest height whose app hash is known, and that of the next header to add.
func (a *appHashes) lowest() int64 { return a.top - int64(len(a.downwards)) }

func (a *appHashes) at(height int64) []byte { return a.downwards[a.top-1-height] }

func (a *appHashes) add(header *cmttypes.Header) error {
	if len(a.parentHash) == 0 || !bytes.Equal(header.Hash(), a.parentHash) {
		return fmt.Errorf("header %d: %w", a.lowest(), errLie)
	}
	a.downwards, a.parentHash = append(a.downwards, header.AppHash), header.LastBlockID.Hash
	return nil
}

func (a *appHashes) addEncoded(encoded []byte) error {
	var raw cmtproto.Header
	if err := raw.Unmarshal(encoded); err != nil {
		return fmt.Errorf("a header: %w: %w", errLie, err)
	}
	header, err := cmttypes.HeaderFromProto(&raw)
	if err != nil {
		return fmt.Errorf("header %d: %w", a.lowest(), errLie)
	}
	return a.add(&header)
}

// hashesSince returns the app hashes from a height up to just below a trusted header. A peer that has
// just joined has changesets but no headers, so a node that has no other takes them from the light client's servers.
func (c *Client) hashesSince(ctx context.Context, height int64, trusted *cmttypes.Header) (*appHashes, error) {
	hashes := newAppHashes(trusted)
	left := func() int64 { return hashes.lowest() - height }
	return hashes, c.inTurn(ctx, errand{
		left: left,
		claims: func(p peer) int64 {
			if p.Height == 0 || p.Height+1 < hashes.lowest() { // it may have the next block, and be executing it
				return 0
			}
			return left()
		},
		ask: func(t *turn) error {
			return c.peers.ask(t.ctx, t.address, PathHeaders, hashes.lowest(), encodeCount(left()), func(header []byte) error {
				if err := hashes.addEncoded(header); err != nil || left() > 0 {
					return err
				}
				return errEnough
			})
		},
		resort: func(ctx context.Context) {
			for _, header := range c.config.UnverifiedHeaders(ctx, hashes.lowest(), min(left(), maxHeaders)) {
				if left() == 0 || hashes.add(header) != nil {
					return
				}
			}
		},
	})
}
