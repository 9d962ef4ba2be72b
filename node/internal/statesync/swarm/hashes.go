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

func (a *appHashes) add(encoded []byte) error {
	var raw cmtproto.Header
	if err := raw.Unmarshal(encoded); err != nil {
		return fmt.Errorf("a header: %w: %w", errLie, err)
	}
	header, err := cmttypes.HeaderFromProto(&raw)
	if err != nil || len(a.parentHash) == 0 || !bytes.Equal(header.Hash(), a.parentHash) {
		return fmt.Errorf("header %d: %w", a.lowest(), errLie)
	}
	a.downwards, a.parentHash = append(a.downwards, header.AppHash), header.LastBlockID.Hash
	return nil
}

// hashesSince returns the app hashes from a height up to just below a trusted header.
func (c *Client) hashesSince(ctx context.Context, height int64, trusted *cmttypes.Header) (*appHashes, error) {
	hashes := newAppHashes(trusted)
	err := c.inTurn(ctx, func() int64 { return hashes.lowest() - height }, func(ctx context.Context, p peer) error {
		return c.peers.ask(ctx, p.address, PathHeaders, hashes.lowest(), nil, func(header []byte) error {
			if err := hashes.add(header); err != nil || hashes.lowest() > height {
				return err
			}
			return errEnough
		})
	})
	return hashes, err
}
