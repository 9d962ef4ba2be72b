package pool

import (
	"errors"
	"fmt"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/node/internal/mempool"
)

const (
	// A client's transaction may be ahead of those before it, which are still on their way from other
	// nodes. It is told what sequence is expected only if they are missing from a block that comes gapWait later.
	gapWait = 2 * time.Second
)

// Invalid is the application's refusal of a transaction. Any other error is the pool's own.
type Invalid struct{ error }

func (i Invalid) Unwrap() error { return i.error }

// gap is the refusal of a transaction whose predecessor is missing. It is not [Invalid], since no node can tell late from never.
type gap struct {
	// expected is the sequence that is next here.
	expected uint64
	// claimed is the transaction's own claim that is ahead of its turn.
	claimed claim
	class   class
}

func (g gap) Error() string {
	return mempool.ErrAhead.Error() + ": " + mismatch(g.expected, g.claimed).Error()
}

func (gap) Unwrap() []error { return []error{mempool.ErrAhead, sdkerrors.ErrWrongSequence} }

type origin int

const (
	fromClient origin = iota
	// afterGap is from a client that was given room, and then had to wait for its predecessor.
	afterGap
	// fromNode is this node's heartbeat, or what an earlier process admitted.
	fromNode
	fromPeer
	// asQuestion is from a client that only wants to know what the answer would be.
	asQuestion
)

// admitAtOnce is for a transaction that waits for nothing but the application's lock.
func (p *Pool) admitAtOnce(tx []byte, from origin) error {
	c, err := p.prepare(incomingOf(tx), from, inFull)
	if err != nil {
		return err
	}
	return p.admit(c)
}

var errRefusedLately = errors.New("refused since the last block")

func (p *Pool) noteRefusal(id ID) {
	if p.refusals.Add(1) <= int64(p.limits.Txs) {
		p.refused.Store(id, nil)
	}
}

// refusedLately keeps a rival relayer's transaction from being fetched and checked once for each peer that took it.
func (p *Pool) refusedLately(id ID) bool {
	_, refused := p.refused.Load(id)
	return refused
}

// screen turns away what needs no decoding to be turned away.
func (p *Pool) screen(in incoming, from origin) error {
	v := p.view.Load()
	if v == nil {
		return mempool.ErrClosed
	}
	if p.Knows(in.id) { // first, since the limit may have fallen
		return mempool.ErrSeen
	}
	if largest := p.largestTx(v); len(in.tx) > largest {
		return fmt.Errorf("%w: it has %d bytes, and the most is %d", mempool.ErrTooLarge, len(in.tx), largest)
	}
	if from != fromPeer {
		return nil
	}
	if p.refusedLately(in.id) {
		return Invalid{errRefusedLately}
	}
	return p.refuseUnread(in.tx, fromPeer)
}

// largestTx is what CometBFT lets a proposer take, and no less: other kinds of node say yes to all of that.
func (p *Pool) largestTx(v *view) int {
	block := v.limits.bytes
	if block <= 0 {
		block = cmttypes.MaxBlockSizeBytes
	}
	// MaxDataBytesNoEvidence would panic if nothing were left.
	room := int(block - cmttypes.MaxOverheadForBlock - cmttypes.MaxHeaderBytes - cmttypes.MaxCommitBytes(int(p.validators.Load())))
	largest := max(0, min(p.limits.TxBytes, room))
	for largest > 0 && sizeInBlock(largest) > room {
		largest--
	}
	return largest
}

// mismatch has the very words that wallets and relayers read.
func mismatch(expected uint64, c claim) error {
	return sdkerrors.ErrWrongSequence.Wrapf("account sequence mismatch, expected %d, got %d", expected, c.sequence)
}
