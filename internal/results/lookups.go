package results

import (
	"encoding/base64"
	"fmt"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
)

// Search stands in for [coretypes.ResultTxSearch], in CometBFT's own JSON encoder.
type Search struct{ stock *coretypes.ResultTxSearch }

// OfSearch wraps CometBFT's answer.
func OfSearch(r *coretypes.ResultTxSearch) *Search { return &Search{r} }

// MarshalJSON never fails.
func (s *Search) MarshalJSON() ([]byte, error) { return EncodeSearch(s.stock), nil }

// EncodeSearch spells an answer to /tx_search.
func EncodeSearch(r *coretypes.ResultTxSearch) []byte {
	text := append(roomFor(r.Txs...), `{"txs":`...)
	if r.Txs == nil {
		text = append(text, "null"...)
	} else {
		text = spellList(text, r.Txs, spellFound)
	}
	return fmt.Appendf(text, `,"total_count":"%d"}`, r.TotalCount)
}

// EncodeTx spells an answer to /tx.
func EncodeTx(r *coretypes.ResultTx) []byte { return spellFound(roomFor(r), r) }

// roomFor spares an answer from being copied as it grows.
func roomFor(found ...*coretypes.ResultTx) []byte {
	size := 64
	for _, r := range found {
		size += 256 + 2*(len(r.Tx)+r.TxResult.Size())
	}
	return make([]byte, 0, size)
}

func spellFound(text []byte, r *coretypes.ResultTx) []byte {
	text = fmt.Appendf(text, `{"hash":"%s","height":"%d","index":%d,"tx_result":`, r.Hash, r.Height, r.Index)
	text = spellBytes(append(spellTx(text, &r.TxResult), `,"tx":`...), r.Tx)
	if r.Proof.RootHash != nil {
		proof, _ := cmtjson.Marshal(r.Proof) // it has only bytes and numbers
		text = append(append(text, `,"proof":`...), proof...)
	}
	return append(text, '}')
}

// EncodeQuery spells an answer to /abci_query.
func EncodeQuery(answer *coretypes.ResultABCIQuery) []byte {
	r := &answer.Response
	text := append(make([]byte, 0, 256+base64.StdEncoding.EncodedLen(r.Size())), `{"response":{"code":`...)
	text = strconv.AppendUint(text, uint64(r.Code), 10)
	text = spellString(append(text, `,"log":`...), r.Log)
	text = spellString(append(text, `,"info":`...), r.Info)
	text = strconv.AppendInt(append(text, `,"index":"`...), r.Index, 10)
	text = spellBytes(append(text, `","key":`...), r.Key)
	text = spellBytes(append(text, `,"value":`...), r.Value)
	text = spellProof(append(text, `,"proofOps":`...), r)
	text = strconv.AppendInt(append(text, `,"height":"`...), r.Height, 10)
	return append(spellString(append(text, `","codespace":`...), r.Codespace), "}}"...)
}

func spellProof(text []byte, r *abci.ResponseQuery) []byte {
	if r.ProofOps == nil {
		return append(text, "null"...)
	}
	return append(spellList(append(text, `{"ops":`...), r.ProofOps.Ops, func(text []byte, op cmtcrypto.ProofOp) []byte {
		text = spellString(append(text, `{"type":`...), op.Type)
		text = spellBytes(append(text, `,"key":`...), op.Key)
		return append(spellBytes(append(text, `,"data":`...), op.Data), '}')
	}), '}')
}
