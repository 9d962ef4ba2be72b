package archive

import (
	"context"
	"crypto/sha256"
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/txindex"
)

// State proves a send's packet, and no hash covers its event. So where it was emitted is known only if a transaction
// that headers prove says so in its result. Any other send from a peer is unplaced: nothing is kept of what the
// peer said around it. Relayers still need it, and ask tx_search first, so there it is shown in a stand-in.
// So is every acknowledgement from a peer, since one may be written after its delivery.

const (
	// firstUnplaced is above the index of any transaction.
	firstUnplaced = 1 << 31
	standInLog    = "this is no transaction: the packet is proven, and was emitted at or before this height, but this node cannot prove where"
)

func (p place) isUnplaced() bool { return p.index >= firstUnplaced && p.index != outsideTxs }

// putUnplaced files a packet that the archive lacks under a height by which it had been emitted.
func (c *change) putUnplaced(packet Packet) {
	held, err := c.store.holdsPacket(packet.ID)
	if c.fail(err); !held {
		c.fileUnplaced(packet)
	}
}

// The index only spreads such packets out, so that a search for one does not bring them all.
func (c *change) fileUnplaced(packet Packet) {
	at := place{c.extent.Executed, firstUnplaced + uint32(packet.ID.Sequence%(1<<30))}
	c.putPacket(at, packet)
	c.set(unplacedTable.key(packet.ID.prefix()), at.encode())
}

// dropUnplaced makes way for a packet's true place.
func (c *change) dropUnplaced(id PacketID) {
	at, err := c.store.get(placeTable.key(id.prefix()))
	if err == nil && decodePlace(at).isUnplaced() {
		c.delete(packetTable.key(at, id.prefix()))
		c.delete(unplacedTable.key(id.prefix()))
	} else if !errors.Is(err, errNotHeld) {
		c.fail(err)
	}
}

// checkUnplaced refuses a search that ends below the stand-in of a packet that it might otherwise match.
func (s *store) checkUnplaced(ctx context.Context, plan txindex.Plan, like PacketID) error {
	highest := plan.Heights().Last
	if highest == txindex.Unbounded {
		return nil
	}
	return s.scan(unplacedTable.key(like.prefix()), func(key, at []byte) error {
		if decodePlace(at).height <= highest {
			return ctx.Err()
		}
		if err := s.scans.Acquire(ctx, 1); err != nil { // there may be many to read
			return err
		}
		defer s.scans.Release(1)
		var packet Packet
		if err := s.read(packetTable.key(at, key[1:]), &packet); err != nil {
			return unlessNotHeld(err) // cleared or placed meanwhile
		}
		if plan.Finds(highest, packet.event()) {
			return errUnplaced
		}
		return ctx.Err()
	})
}

// standIn has no more than relayers' parsers insist on. CosmJS refuses an empty transaction.
func standIn(at place, events []abci.Event) *abci.TxResult {
	return &abci.TxResult{Height: at.height, Index: at.index, Tx: []byte{0}, Result: abci.ExecTxResult{Log: standInLog, Events: events}}
}

// TxSearch gives a stand-in a hash of zeros, which is no transaction's, and no proof.
func (h Answers) TxSearch(ctx *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*coretypes.ResultTxSearch, error) {
	found, err := h.searches.TxSearch(noteHermes(ctx), query, prove, page, perPage, orderBy)
	if err != nil {
		return nil, err
	}
	for _, tx := range found.Txs {
		if (place{tx.Height, tx.Index}).isUnplaced() {
			tx.Hash = make([]byte, sha256.Size)
		}
	}
	return found, nil
}
