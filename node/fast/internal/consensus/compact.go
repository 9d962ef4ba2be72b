package consensus

import (
	"encoding/binary"
	"io"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mempool/pool"
	"example.org/changeover/node/internal/undecoded"
)

// mostItems bounds a compact block's transactions, signatures and evidence together. An empty one has two bytes, and takes hundreds for each peer.
const mostItems = 1 << 17

// shortID names a transaction in one block. With 15,000 in the block and 100,000 in the pool, one block in 200,000 has a collision.
type shortID [6]byte

// A salt is a block's hash. Nobody but its proposer knows that while transactions can still be made for it.
type salt [4]uint64

func saltOf(proposal *cmttypes.Proposal) (s salt) {
	_, _ = binary.Decode(proposal.BlockID.Hash, binary.LittleEndian, s[:]) // the proposal is valid
	return s
}

// shorten is a multilinear hash, since every transaction in the pool may need it for each block.
func (s *salt) shorten(id pool.ID) shortID {
	var sum uint64
	for i, word := range s {
		sum += (word | 1) * binary.LittleEndian.Uint64(id[8*i:])
	}
	binary.BigEndian.PutUint64(id[:], sum)
	return shortID(id[:])
}

// contents are a block, taken apart.
type contents struct {
	frame []byte // the block without its transactions
	txs   [][]byte
	ids   []pool.ID // zero for each that is missing
}

var blockLists = append(undecoded.EvidenceLists(3), undecoded.Path{2, 1}, undecoded.Path{4, 4})

func decode(encoded []byte, into *cmtproto.Block) bool {
	items, err := undecoded.Count(encoded, blockLists...)
	return err == nil && items <= mostItems && into.Unmarshal(encoded) == nil
}

// contentsOf returns nil if the parts are no block, a small one, or one of too many items.
func contentsOf(parts *cmttypes.PartSet) *contents {
	var block cmtproto.Block
	encoded := make([]byte, parts.ByteSize())
	if _, err := io.ReadFull(parts.GetReader(), encoded); err != nil || len(encoded) < smallPart || !decode(encoded, &block) {
		return nil
	}
	c := &contents{txs: block.Data.Txs, ids: make([]pool.ID, len(block.Data.Txs))}
	for i, tx := range c.txs {
		c.ids[i] = pool.IDOf(tx)
	}
	block.Data.Txs = nil
	c.frame, _ = block.Marshal() // it has just been read
	return c
}

// compact names the transactions that a peer has, and includes the rest.
func (c *contents) compact(s salt, has func(pool.ID) bool) *Compact {
	message := &Compact{Frame: c.frame, Ids: make([]byte, 0, len(c.ids)*len(shortID{}))}
	for i, id := range c.ids {
		var short shortID
		if has(id) {
			short = s.shorten(id)
		}
		if message.Ids = append(message.Ids, short[:]...); short == (shortID{}) {
			message.Txs = append(message.Txs, c.txs[i])
		}
	}
	return message
}

// expand takes what it can from the message and from the transactions at hand.
func expand(message *Compact, s salt, atHand func(yield func(pool.ID, []byte) bool)) *contents {
	count := min(len(message.Ids)/len(shortID{}), mostItems)
	c, places := &contents{frame: message.Frame, txs: make([][]byte, count), ids: make([]pool.ID, count)}, make(map[shortID]int, count)
	for i, included := 0, message.Txs; i < count; i++ {
		if short := shortID(message.Ids[i*len(shortID{}):]); short != (shortID{}) {
			places[short] = i
		} else if len(included) > 0 {
			c.txs[i], c.ids[i], included = included[0], pool.IDOf(included[0]), included[1:]
		}
	}
	for id, tx := range atHand {
		short := s.shorten(id)
		if i, found := places[short]; found {
			c.txs[i], c.ids[i] = tx, id
			delete(places, short)
		}
		if len(places) == 0 {
			break
		}
	}
	return c
}

// missing has a bit for each transaction. It is nil if none is missing.
func (c *contents) missing() []byte {
	if !slices.Contains(c.ids, pool.ID{}) {
		return nil
	}
	bits := make([]byte, (len(c.ids)+7)/8)
	for i, id := range c.ids {
		if id == (pool.ID{}) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

// pick returns the transactions that a peer is missing.
func (c *contents) pick(missing []byte) (txs [][]byte) {
	for i, tx := range c.txs {
		if i/8 < len(missing) && missing[i/8]&(1<<(i%8)) != 0 {
			txs = append(txs, tx)
		}
	}
	return txs
}

// fill takes what was picked.
func (c *contents) fill(txs [][]byte) {
	for i, id := range c.ids {
		if id == (pool.ID{}) && len(txs) > 0 {
			c.txs[i], c.ids[i], txs = txs[0], pool.IDOf(txs[0]), txs[1:]
		}
	}
}

// parts returns nil unless they are the very ones that the proposer signed for. All safety rests on this.
func (c *contents) parts(signed cmttypes.PartSetHeader) *cmttypes.PartSet {
	var block cmtproto.Block
	if !decode(c.frame, &block) {
		return nil
	}
	if block.Data.Txs = c.txs; block.Size() > int(signed.Total)*int(cmttypes.BlockPartSizeBytes) {
		return nil
	}
	encoded, err := block.Marshal()
	if parts := cmttypes.NewPartSetFromData(encoded, cmttypes.BlockPartSizeBytes); err == nil && parts.HasHeader(signed) {
		return parts
	}
	return nil
}
