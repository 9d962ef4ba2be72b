package archive

import (
	"errors"

	cmt "github.com/cometbft/cometbft/types"
)

func (s *store) block(height int64) (*Block, error) {
	var block Block
	return &block, s.read(blockTable.key(encodeHeight(height)), &block)
}

func (s *store) lightBlock(height int64) (*lightBlock, error) {
	block, err := s.block(height)
	if err != nil {
		return nil, err
	}
	if block.Priorities, err = s.priorities(height); err != nil {
		return nil, err
	}
	return block.unpack(s.storedSet)
}

func (s *store) storedSet(hash []byte) (*storedSet, error) {
	if set, ok := s.storedSets.Get(string(hash)); ok {
		return set, nil
	}
	var members Members
	if err := s.read(setTable.key(hash), &members); err != nil {
		return nil, err
	}
	set, err := newStoredSet(members)
	if err == nil {
		s.storedSets.Add(string(hash), set)
	}
	return set, err
}

// validatorSet returns the set that signs height. A handoff header that is kept alone also tells
// who signs the height after it, which a relayer must show to step off that header.
func (s *store) validatorSet(height int64) (*cmt.ValidatorSet, error) {
	block, err := s.lightBlock(height)
	if err == nil {
		return block.validatorSet(), nil
	}
	if !errors.Is(err, errNotHeld) {
		return nil, err
	}
	if block, err = s.lightBlock(height - 1); err != nil {
		return nil, err
	}
	return block.successors.validatorSet(nil, nil), nil
}

// evidenceCommittedAt returns the height of the block that carried a piece of evidence.
func (s *store) evidenceCommittedAt(offence int64, hash []byte) (int64, error) {
	height, err := s.get(evidenceTable.key(encodeHeight(offence), hash))
	if err != nil {
		return 0, err
	}
	return decodeHeight(height), nil
}

func (c *change) putBlock(block *lightBlock) {
	height := block.header.Height
	packed := block.pack()
	if packed.Priorities = nil; block.executed {
		c.putPriorities(height, block.priorities)
	}
	c.write(blockTable.key(encodeHeight(height)), packed)
	c.putSet(block.signers, height)
	c.putSet(block.successors, height)
	var carried cmt.EvidenceData
	c.fail(carried.FromProto(&block.evidence))
	for _, evidence := range carried.Evidence {
		c.set(evidenceTable.key(encodeHeight(evidence.Height()), evidence.Hash()), encodeHeight(height))
	}
}

func (c *change) putSet(set *storedSet, usedAt int64) {
	lastUse, known := c.lastUse[string(set.hash)]
	if !known {
		switch stored, err := c.store.get(lastUseTable.key(set.hash)); {
		case err == nil:
			lastUse = decodeHeight(stored)
		case errors.Is(err, errNotHeld):
			c.write(setTable.key(set.hash), &set.members)
		default:
			c.fail(err)
		}
	}
	if usedAt > lastUse {
		c.set(lastUseTable.key(set.hash), encodeHeight(usedAt))
	}
	c.lastUse[string(set.hash)] = max(lastUse, usedAt)
}

// dropBlock removes a light block, and the evidence about its height.
func (c *change) dropBlock(height int64) {
	c.delete(blockTable.key(encodeHeight(height)))
	c.delete(priorityTable.key(encodeHeight(height)))
	c.fail(c.store.scan(evidenceTable.key(encodeHeight(height)), func(key, _ []byte) error {
		c.delete(key)
		return nil
	}))
	c.extent.Lowest = max(c.extent.Lowest, height+1)
}

// dropSets removes the sets that no header above height names, unless they are to be kept.
func (c *change) dropSets(height int64, keep map[string]bool) {
	c.fail(c.store.scan(lastUseTable.key(), func(key, lastUse []byte) error {
		if hash := key[1:]; decodeHeight(lastUse) <= height && !keep[string(hash)] {
			c.delete(key)
			c.delete(setTable.key(hash))
		}
		return nil
	}))
}
