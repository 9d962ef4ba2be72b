package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/durable"
)

// keepHandoffs has every handoff header both in the archive and in a file of its own. A restart from an export deletes
// every node's archive at once, and the state has only the header's hash.
func (k *filler) keepHandoffs(ctx context.Context) error {
	if k.config.HandoffCopies == "" {
		return nil
	}
	handoffs, err := k.ledger.Handoffs(ctx)
	for _, handoff := range handoffs {
		err = errors.Join(err, k.keepHandoff(ctx, handoff))
	}
	return err
}

func (k *filler) keepHandoff(ctx context.Context, handoff Handoff) error {
	path := filepath.Join(k.config.HandoffCopies, fmt.Sprintf("%d-%X.bin", handoff.Height, handoff.Hash))
	copied := readHandoff(path, handoff)
	if _, err := k.store.block(handoff.Height); errors.Is(err, errNotHeld) {
		block := copied
		if block == nil && handoff.Height < k.Extent().Lowest && k.Complete() { // it may be that nobody has it, so nothing waits for it
			block = k.fetchAlone(ctx, handoff.Height, handoff.Hash)
		}
		if block == nil {
			return nil
		}
		if err := k.store.apply(func(c *change) { c.putBlock(block) }); err != nil {
			return err
		}
	}
	if copied != nil || !durable.Writable(filepath.Dir(k.config.HandoffCopies)) {
		return nil
	}
	var held Response
	if err := k.store.addBlocks(&held, handoff.Height, 1); err != nil {
		return err
	}
	content, err := held.Marshal()
	if err := errors.Join(err, durable.MkdirAll(k.config.HandoffCopies)); err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}

// Handoff serves a copy by its hash, whatever height the state now gives it.
func (h Answers) Handoff(_ *rpctypes.Context, hash cmtbytes.HexBytes) (*admit.Handoff, error) {
	return h.archive.copiedHandoff(hash)
}

func (a *Archive) copiedHandoff(hash cmtbytes.HexBytes) (*admit.Handoff, error) {
	copies, _ := os.ReadDir(a.config.HandoffCopies) // there is no folder before the first handoff
	for _, file := range copies {
		if !strings.HasSuffix(file.Name(), "-"+hash.String()+".bin") {
			continue
		}
		if b := readHandoff(filepath.Join(a.config.HandoffCopies, file.Name()), Handoff{Hash: hash}); b != nil {
			signed := cmt.SignedHeader{Header: b.header, Commit: b.commit}
			return &admit.Handoff{SignedHeader: signed, Old: b.validatorSet(), New: b.successors.validatorSet(nil, nil)}, nil
		}
	}
	return nil, fmt.Errorf("this node has no sound copy of the handoff %.64s in config/handoffs", hash.String())
}

// HandoffHeader returns nil unless the node has a copy of a handoff with that hash. The archive may be nil.
func (a *Archive) HandoffHeader(hash []byte) *cmt.Header {
	if a == nil {
		return nil
	}
	handoff, err := a.copiedHandoff(hash)
	if err != nil {
		return nil
	}
	return handoff.SignedHeader.Header
}

// readHandoff believes a file no more than it would a peer. It returns nil unless that is sound.
func readHandoff(path string, handoff Handoff) *lightBlock {
	var held Response
	if content, err := os.ReadFile(path); err != nil || held.Unmarshal(content) != nil {
		return nil
	}
	blocks, err := held.lightBlocks()
	if err != nil || len(blocks) != 1 || blocks[0].verifyAlone(handoff.Hash) != nil {
		return nil
	}
	return blocks[0]
}
