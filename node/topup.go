package node

import (
	"bytes"
	"context"
	"iter"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// A proposer looks at no more than so many transactions, and so many bytes, to top up a block.
const consideredTxs, consideredBytes = 500, 4 << 20

// A topUp offers the application later transactions for the room that a large one leaves. CometBFT ends a block at the first
// that does not fit, and behind relays a twentieth of all room went unused while payments waited. The large one is first in the next block.
type topUp struct {
	abci.Application
	// These are set once CometBFT is built, and nothing is proposed before.
	waiting  iter.Seq2[cmttypes.Tx, int64] // with the gas that each wants
	maxGas   func() (int64, error)
	claimsOf func(tx []byte) (claims []claim, signed bool)
}

func (t *topUp) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	offer := *req
	offer.Txs = slices.Concat(req.Txs, t.more(req.Txs, req.MaxTxBytes))
	return t.Application.PrepareProposal(ctx, &offer)
}

// more lets no transaction pass another of any of its signers, and no relay pass anything: it may count on an earlier one's header.
func (t *topUp) more(offered [][]byte, room int64) (more [][]byte) {
	left, gas := t.leftOut(offered)
	if len(left) == 0 {
		return nil
	}
	maxGas, err := t.maxGas()
	if err != nil {
		return nil
	}
	room -= cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(offered))
	passed, read := map[string]bool{}, 0
	for i, w := range left {
		size := cmttypes.ComputeProtoSizeForTxs(cmttypes.Txs{w.tx})
		if size > room || maxGas >= 0 && w.gas > maxGas-gas || bytes.Contains(w.tx, []byte("/ibc.core.")) {
			continue
		}
		for ; read <= i; read++ { // only now, so that a block that is full costs no decoding
			claims, signed := t.claimsOf(left[read].tx)
			if !signed { // so there is no telling what depends on it
				return more
			}
			if read == i && !slices.ContainsFunc(claims, func(c claim) bool { return passed[string(c.account)] }) {
				more, room, gas = append(more, w.tx), room-size, gas+w.gas
				continue
			}
			for _, c := range claims {
				passed[string(c.account)] = true
			}
		}
	}
	return more
}

type waitingTx struct {
	tx  cmttypes.Tx
	gas int64
}

// leftOut returns the first of what waits behind an offer, and the gas that the offer wants.
func (t *topUp) leftOut(offered [][]byte) (left []waitingTx, gas int64) {
	size := 0
	for tx, wanted := range t.waiting {
		if len(offered) > 0 {
			if !bytes.Equal(tx, offered[0]) {
				return nil, 0
			}
			offered, gas = offered[1:], gas+wanted
			continue
		}
		if size += len(tx); size > consideredBytes || len(left) == consideredTxs {
			break
		}
		left = append(left, waitingTx{tx, wanted})
	}
	return left, gas
}
