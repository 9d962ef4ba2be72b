package history

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Chain is one chain's verified blocks, and everything else that was said of it.
type Chain struct {
	ID, Denom, FeeDenom string
	SecondDenom         string // empty unless the load is varied
	First               int64  // its first height: 1, unless it is a fork
	Genesis             *verify.Set
	Blocks              []*Block // from the first, as far as quorums of the right sets can be followed

	Heights  map[int64]*Height // all that was said of each height, true or not
	SetsSeen []SetSeen
	Answers  []*Answer

	failedAnswers []*Answer
	Garbled       []Garbled

	Clients     []*Client
	Connections map[string]*Connection
	Channels    map[string]*Channel
	SentAway    int // packets that a fork's own modules sent on the real chain's channels, which lead nowhere here

	run     *Run
	holders map[verify.Address][]string
	proven  map[Key][]*Answer
}

// A Block has a commit from a quorum of the set that its parent named.
type Block struct {
	*cmttypes.Header
	Hash []byte
	// Seated and NextSeated are the sets that the header names. Set and NextSet are the same, without any overlap.
	Seated, Set         *verify.Set
	NextSeated, NextSet *verify.Set // nil if the record lacks them
	Seen                time.Time   // when a client first saw this height, or a later one
	Body                *Body       // nil if the record has none that matches the headers

	withoutEarly *verify.Set // nil unless NextSet has early seats
}

// A Source says who gave an answer, and when.
type Source struct {
	Node string
	At   time.Time
}

// SetSeen is an answer to /validators.
type SetSeen struct {
	Source
	Height int64
	Set    *verify.Set
}

// Garbled is an answer that is malformed in itself.
type Garbled struct {
	Source
	Err error
}

func newChain(run *Run, spec record.Chain, genesis *verify.Set) *Chain {
	holders := map[verify.Address][]string{}
	for _, node := range run.Manifest.Nodes {
		if address := verify.AddressOf(node.PubKey); node.Chain == spec.ID {
			holders[address] = append(holders[address], node.Name)
		}
	}
	return &Chain{
		ID: spec.ID, Denom: spec.Denom, FeeDenom: cmp.Or(spec.FeeDenom, spec.Denom), SecondDenom: spec.SecondDenom, First: max(1, spec.FirstHeight),
		Genesis: genesis, run: run, holders: holders,
		Heights:     map[int64]*Height{},
		Connections: map[string]*Connection{},
		Channels:    map[string]*Channel{},
		proven:      map[Key][]*Answer{},
	}
}

// digest is for what one of the chain's nodes returned.
func (c *Chain) digest(e record.Entry) filing {
	source := Source{Node: e.Node, At: e.At}
	var file filing
	var err error
	switch {
	case e.Header != nil:
		file, err = c.digestHeader(source, e.Header)
	case e.Block != nil:
		file, err = c.digestBlock(source, e.Block)
	case e.Vote != nil:
		file, err = c.digestVote(e.Vote)
	case e.Query != nil:
		file, err = c.digestAnswer(source, e.Query)
	default:
		var set *verify.Set
		set, err = verify.NewSet(e.Validators.Members)
		file = func() { c.SetsSeen = append(c.SetsSeen, SetSeen{source, e.Validators.Height, c.run.learnSet(set)}) }
	}
	if err != nil {
		return func() { c.Garbled = append(c.Garbled, Garbled{source, err}) }
	}
	return file
}

// followFromGenesis trusts the genesis set, and then only what a trusted set has signed.
func (c *Chain) followFromGenesis() {
	for set := c.Genesis; set != nil; {
		claim := c.successor(set)
		if claim == nil {
			break
		}
		block := &Block{Header: claim.Header, Hash: claim.Hash, Set: set, Seen: claim.firstSeen()}
		block.NextSet = c.run.Set(block.NextValidatorsHash)
		block.Seated, block.NextSeated = block.Set, block.NextSet
		c.Blocks = append(c.Blocks, block)
		set = block.NextSet
	}
	seen := c.run.Last
	for height := c.Tip(); height >= c.First; height-- {
		block := c.Block(height)
		seen = Earliest(seen, block.Seen)
		block.Seen, block.Body = seen, c.bodyOf(block)
	}
}

// successor picks the next block. If there is a fork it takes the branch that goes on, so that
// the fork is reported and little else.
func (c *Chain) successor(set *verify.Set) *Claim {
	var picked *Claim
	height := c.Tip() + 1
	for _, claim := range c.Claims(height) {
		if c.Heights[height].SignedBy(set, claim) && (picked == nil || c.hasChild(claim) && !c.hasChild(picked)) {
			picked = claim
		}
	}
	return picked
}

func (c *Chain) hasChild(parent *Claim) bool {
	for _, claim := range c.Claims(parent.Height + 1) {
		if bytes.Equal(claim.LastBlockID.Hash, parent.Hash) {
			return true
		}
	}
	return false
}

// bodyOf picks a body whose results the next header commits to. Headers do not cover events, so
// it prefers an honest node's.
func (c *Chain) bodyOf(block *Block) *Body {
	var picked *Body
	next := c.Block(block.Height + 1)
	for _, body := range c.Heights[block.Height].Claim(block.Hash).Bodies {
		matches := next == nil || bytes.Equal(body.ResultsHash, next.LastResultsHash)
		if matches && (picked == nil || !c.run.Honest(picked.Node)) {
			picked = body
		}
	}
	return picked
}

// Denoms are those of the chain's stake, its fees and its payments.
func (c *Chain) Denoms() []string {
	return slices.Compact([]string{c.Denom, c.FeeDenom, cmp.Or(c.SecondDenom, c.FeeDenom)})
}

// Tip is the last verified height, or the one before the first.
func (c *Chain) Tip() int64 { return c.First - 1 + int64(len(c.Blocks)) }

// Between returns the verified blocks after one height, up to another.
func (c *Chain) Between(after, upTo int64) []*Block {
	index := func(height int64) int64 { return min(max(height-c.First+1, 0), int64(len(c.Blocks))) }
	return c.Blocks[index(after):index(max(after, upTo))]
}

// Block returns the verified block at a height, or nil.
func (c *Chain) Block(height int64) *Block {
	if height < c.First || height > c.Tip() {
		return nil
	}
	return c.Blocks[height-c.First]
}

// TipAt is the last height that had been seen by t.
func (c *Chain) TipAt(t time.Time) int64 {
	return c.First - 1 + int64(sort.Search(len(c.Blocks), func(i int) bool { return c.Blocks[i].Seen.After(t) }))
}

// SeenAt is when a height was first seen, or Never.
func (c *Chain) SeenAt(height int64) time.Time {
	if block := c.Block(height); block != nil {
		return block.Seen
	}
	return Never
}

// SetAt returns the set with authority over a height, or nil if no verified block says.
func (c *Chain) SetAt(height int64) *verify.Set {
	if height == c.First {
		return c.Genesis
	}
	if parent := c.Block(height - 1); parent != nil {
		return parent.NextSet
	}
	return nil
}

// RootAfter returns the signed hash of the state after a height, or nil if there is none yet.
func (c *Chain) RootAfter(height int64) []byte {
	if next := c.Block(height + 1); next != nil {
		return next.AppHash
	}
	return nil
}

// Changes lists the blocks whose next set is not their own.
func (c *Chain) Changes() []*Block {
	var changes []*Block
	for _, block := range c.Blocks {
		if block.NextSet != nil && block.NextSet != block.Set {
			changes = append(changes, block)
		}
	}
	return changes
}

// SignedTwice reports whether a block up to a height has evidence against a key.
func (c *Chain) SignedTwice(address verify.Address, by int64) bool {
	return slices.ContainsFunc(c.Between(0, by), func(b *Block) bool { return slices.Contains(c.offendersOf(b), address) })
}

// EverValidates reports whether a node's key is in any of the chain's sets.
func (c *Chain) EverValidates(node record.Node) bool {
	address := verify.AddressOf(node.PubKey)
	return c.Genesis.Has(address) || slices.ContainsFunc(c.Changes(), func(block *Block) bool { return block.NextSet.Has(address) })
}
