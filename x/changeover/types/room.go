package types

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// These go into the state, so they are not read from CometBFT, whose own figures have changed with a patch release.
const (
	// CometBFT sets this much of a block aside for its header, and for each vote on the last block, however short that is.
	headerRoom, voteRoom = 1024, 3360
	// Enough for a proposal of governance, and for the heartbeats or a light client's header of a set.
	leastTxRoom, txRoomPerValidator = 16 << 10, 300
	leastGas                        = 1_000_000
)

// EvidenceRoom is the bytes that evidence of a forged header can take, in a set of this size. It has
// that header, and for each validator a key, a signature and a place among the accused.
func EvidenceRoom(validators int) int64 { return 1024 + 300*int64(validators) }

// BlockLimits are the consensus parameters that say what a block can hold. -1 is no limit.
type BlockLimits struct{ Bytes, EvidenceBytes, Gas int64 }

// BlockLimitsOf reads them.
func BlockLimitsOf(block *cmtproto.BlockParams, evidence *cmtproto.EvidenceParams) BlockLimits {
	return BlockLimits{Bytes: block.GetMaxBytes(), EvidenceBytes: evidence.GetMaxBytes(), Gas: block.GetMaxGas()}
}

// WithRoomFor changes the limits as little as it must for a block to hold a commit of so many validators, all the evidence
// that it may have, and a transaction. CometBFT panics if the first two do not fit, and one validator can make any amount of evidence.
func (l BlockLimits) WithRoomFor(validators int) BlockLimits {
	others := headerRoom + leastTxRoom + (voteRoom+txRoomPerValidator)*int64(validators)
	l.EvidenceBytes = min(max(l.EvidenceBytes, EvidenceRoom(validators)), cmttypes.MaxBlockSizeBytes-others)
	if l.Bytes != -1 {
		l.Bytes = max(l.Bytes, others+l.EvidenceBytes)
	}
	if l.Gas != -1 {
		l.Gas = max(l.Gas, leastGas)
	}
	return l
}

// TxRoom is the bytes that a limited block has for transactions, if it has no evidence.
func (l BlockLimits) TxRoom(validators int) int64 {
	return l.Bytes - headerRoom - voteRoom*int64(validators)
}
