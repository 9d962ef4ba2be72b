package pool

import (
	"sync/atomic"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/x/changeover/types"
)

// A class has room of its own, in the pool and in a block.
type class int

const (
	heartbeats class = iota
	// protocolTxs keep the chain and its links running: relaying, governance and evidence.
	protocolTxs
	// unordered transactions have no sequence numbers.
	unordered
	// payments are all the rest: any ordinary transaction, whether or not it moves coins. Only they are independent of each other's checks.
	payments
	classes
)

// isBulky is true of a transaction that is several times as large as a payment needs to be.
func isBulky(tx []byte) bool { return len(tx) > bulkyBytes }

const bulkyBytes = 1 << 10

// claim is a sequence number that a transaction would use up.
type claim struct {
	account  string
	sequence uint64
}

// entry is a transaction that waits.
type entry struct {
	id     ID
	tx     []byte
	class  class
	claims []claim
	gas    uint64
	// fees are known only if the application has a [typed.Checker], and so charges them as the SDK does.
	fees []fee
	// heavy may have to wait long for a block; see [blockLimits.isHeavy].
	heavy bool
	// unorderedSigners are those of one that has no claims.
	unorderedSigners [][]byte
	// local is set if a client of this node sent it.
	local bool

	// opaque is set if the application orders it by something else than sequences, such as an EVM's nonces. Such
	// transactions keep their order of arrival: after is the last that came before it.
	opaque bool
	after  *entry
	// checked is the height of the last state that it was checked on. Only a pool that rechecks reads it, under the application's lock.
	checked int64
	// decoded is ten times as large as tx, so only some keep it: see [Pool.keepDecoded].
	decoded atomic.Pointer[sdk.Tx]

	// When it came: after which block, and as which of the queue's arrivals.
	height  int64
	arrival uint64
	pooled  trace.Time
	lane    *lane // its first signer's, while it waits

	// The last of the queue's proposals that took it, and of their passes that tried to.
	takenBy, triedBy uint64
	wasUnpaid        bool // when a pass last asked

	gone   bool  // from the queue
	primed int64 // the last height at which a simulation was shown it

	// told are the peers that need no offer of it. It is under the reactor's lock.
	told audience
}

func (e *entry) isGone() bool { return e.gone }

// heaviness is what an entry adds to a count of the heavy ones.
func (e *entry) heaviness() int {
	if e.heavy {
		return 1
	}
	return 0
}

func (e *entry) paymentsGas() uint64 {
	if e.class == payments {
		return e.gas
	}
	return 0
}

// incoming is a transaction that is not in the pool.
type incoming struct {
	id   ID
	tx   []byte
	told audience
}

func incomingOf(tx []byte) incoming { return incoming{id: IDOf(tx), tx: tx} }

func (in incoming) entry(c class) *entry {
	return &entry{id: in.id, tx: in.tx, told: in.told, class: c}
}

func describe(in incoming, tx sdk.Tx) (*entry, error) {
	e := in.entry(protocolTxs)
	if fee, ok := tx.(sdk.FeeTx); ok {
		e.gas = fee.GetGas()
	}
	if types.IsHeartbeatTx(in.tx) {
		e.class = heartbeats
		return e, nil
	}
	for _, message := range tx.GetMsgs() {
		if !mempool.IsProtocol(sdk.MsgTypeURL(message)) {
			e.class = payments
		}
	}
	var err error
	if e.claims, err = claimsOf(tx); len(e.claims) == 0 {
		free, can := tx.(sdk.TxWithUnordered)
		e.class, e.opaque = unordered, !can || !free.GetUnordered()
		if signed, ok := tx.(authsigning.SigVerifiableTx); ok && !e.opaque {
			e.unorderedSigners, err = signed.GetSigners()
		}
	}
	return e, err
}

func claimsOf(tx sdk.Tx) ([]claim, error) {
	signed, ok := tx.(authsigning.SigVerifiableTx)
	if free, can := tx.(sdk.TxWithUnordered); !ok || can && free.GetUnordered() {
		return nil, nil
	}
	signatures, err := family.SignaturesOf(signed)
	if err != nil || len(signatures) == 0 {
		return nil, err
	}
	signers, err := signed.GetSigners()
	if err != nil {
		return nil, err
	}
	if len(signers) != len(signatures) {
		return nil, sdkerrors.ErrUnauthorized.Wrapf("wrong number of signers; expected %d, got %d", len(signers), len(signatures))
	}
	claims := make([]claim, len(signers))
	for i, signer := range signers {
		claims[i] = claim{string(signer), signatures[i].Sequence}
	}
	return claims, nil
}
