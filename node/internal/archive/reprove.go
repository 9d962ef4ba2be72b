package archive

import (
	"context"
	"errors"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Own is what a node has of the blocks that it executed itself.
type Own struct {
	Blocks *comet.BlockStore
	States comet.StateStore
	// Index is the kv index, which outlasts them, or nil.
	Index comet.TxIndexer
}

// Reprove is for an archive of 0.1.0 that is not open. That kept whatever a peer said of a send's place, and the events of a wrong execution,
// and noted no gap for what it gave up.
//
// A send keeps its place if the node's own results or the headers show it there. Any other is still served, in a stand-in, and the place
// that it had is set aside. The node then holds every packet against its state, and asks for those that it lacks.
func Reprove(ctx context.Context, db dbm.DB, own Own) error {
	s, err := openStore(db)
	if err != nil {
		return err
	}
	r := &reprover{Archive: &Archive{store: s, comet: cometStores{blocks: own.Blocks, states: own.States}}, index: own.Index}
	var last place
	err = s.scanPlaces(nil, func(_ Packet, at place) error {
		if at == last || at.isUnplaced() {
			return ctx.Err()
		}
		last = at
		return r.reprove(at)
	})
	if err != nil {
		return err
	}
	return s.apply(func(c *change) { c.durable, c.extent.PacketsUnchecked = true, c.extent.PacketsComplete })
}

type reprover struct {
	*Archive
	index comet.TxIndexer

	height  int64
	block   *cmt.Block                  // of that height, or nil
	results *abci.ResponseFinalizeBlock // likewise
}

func (r *reprover) reprove(at place) error {
	packets, packetsErr := r.store.packetsAt(at)
	tx, err := r.store.tx(at)
	if err := errors.Join(packetsErr, err); err != nil {
		return err
	}
	own, executed := r.ownPackets(at, tx)
	doubted := slices.DeleteFunc(packets, func(p Packet) bool {
		switch {
		case executed:
			return slices.ContainsFunc(own, func(o Packet) bool { return o.ID == p.ID && slices.Equal(o.commitment(), p.commitment()) })
		case p.ID.Acknowledged: // a peer's was proven by its delivery, unless that changed nothing
			return tx == nil || !repeatedBy(tx, p.ID)
		default:
			return r.provesSend(at, tx, p.ID)
		}
	})
	if len(doubted) == 0 {
		return nil
	}
	return r.store.apply(func(c *change) {
		c.write(asideTable.key(at.encode()), &Emission{Height: at.height, Tx: tx, Packets: doubted})
		c.dropPackets(map[place][]PacketID{at: idsOf(doubted)})
		for _, packet := range doubted {
			if !packet.ID.Acknowledged && c.isFiledAt(packet.ID, at) {
				c.fileUnplaced(packet)
			}
		}
	})
}

func idsOf(packets []Packet) (ids []PacketID) {
	for _, packet := range packets {
		ids = append(ids, packet.ID)
	}
	return ids
}

// ownPackets returns what the node itself saw emitted at a place, if it can still tell.
func (r *reprover) ownPackets(at place, tx *ProvenTx) (_ []Packet, executed bool) {
	if r.height != at.height {
		r.height, r.block = at.height, r.comet.blocks.LoadBlock(at.height)
		r.results, _ = r.comet.states.LoadFinalizeBlockResponse(at.height)
	}
	if r.results != nil && tx == nil {
		return packetsIn(r.results.Events), true
	}
	if r.results != nil && r.block != nil {
		if i := int(at.index); i < min(len(r.block.Txs), len(r.results.TxResults)) && slices.Equal(r.block.Txs[i], tx.Bytes) {
			return packetsIn(r.results.TxResults[i].Events), true
		}
		return nil, true
	}
	if r.index == nil || tx == nil {
		return nil, false
	}
	filed, _ := r.index.Get(cmt.Tx(tx.Bytes).Hash())
	if filed == nil || at != (place{filed.Height, filed.Index}) {
		return nil, false
	}
	return packetsIn(filed.Result.Events), true
}

func (r *reprover) provesSend(at place, tx *ProvenTx, id PacketID) bool {
	header, headerErr := r.Header(at.height)
	child, err := r.Header(at.height + 1)
	return tx != nil && headerErr == nil && err == nil && tx.verify(header, child) == nil && slices.Contains(QueriedState(nil).SentBy(tx.Bytes, tx.Data), id)
}

// dropFalse removes the held packets that state does not commit to as they are.
func (k *filler) dropFalse(commitments map[PacketID][]byte) error {
	doomed := map[place][]PacketID{}
	for id, commitment := range commitments {
		if packet, at, err := k.store.packet(id); unlessNotHeld(err) != nil {
			return err
		} else if err == nil && !slices.Equal(packet.commitment(), commitment) {
			doomed[at] = append(doomed[at], id)
		}
	}
	if len(doomed) == 0 {
		return nil
	}
	return k.store.apply(func(c *change) { c.dropPackets(doomed) })
}
