package ibcclient

import (
	"bytes"
	"context"
	"fmt"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"

	"example.org/changeover/internal/admit"
)

// Handoff reads one by the hash that the chain's history gives, and checks every signature.
func (c *Chain) Handoff(ctx context.Context, hash cmtbytes.HexBytes) (*admit.Handoff, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (*admit.Handoff, error) {
		var handoff admit.Handoff
		if _, err := e.plain.Call(ctx, admit.HandoffRoute, map[string]any{"hash": hash}, &handoff); err != nil {
			return nil, err
		}
		signed := handoff.SignedHeader
		if !bytes.Equal(signed.Hash(), hash) {
			return nil, fmt.Errorf("asked for the header %s, and got another", hash)
		}
		return &handoff, handoff.Old.VerifyCommit(signed.ChainID, signed.Commit.BlockID, signed.Height, signed.Commit)
	})
}
