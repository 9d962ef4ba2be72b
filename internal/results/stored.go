package results

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

var errFormerFormat = errors.New("the results are missing, or are in the format of an earlier CometBFT")

// EncodeStored spells an answer to /block_results straight from the encoded ResponseFinalizeBlock.
func EncodeStored(height int64, stored []byte) ([]byte, error) {
	results, others := splitStored(stored)
	var r abci.ResponseFinalizeBlock
	if r.Unmarshal(others) != nil || r.AppHash == nil {
		return nil, errFormerFormat
	}
	bare, err := cmtjson.Marshal(&Block{height, nil, r.Events, r.ValidatorUpdates, r.ConsensusParamUpdates, r.AppHash})
	return fill(bare, `"txs_results":`, "null", 2*len(stored), results, spellStored), err
}

// WithoutTxResults is an encoded ResponseFinalizeBlock, less the results of its transactions.
func WithoutTxResults(stored []byte) []byte {
	_, others := splitStored(stored)
	return others
}

func splitStored(stored []byte) (results [][]byte, others []byte) {
	for unread := stored; len(unread) > 0; {
		number, value, rest := CutField(unread)
		if number == BlockResultField {
			results = append(results, value)
		} else {
			others = append(others, unread[:len(unread)-len(rest)]...)
		}
		unread = rest
	}
	return results, others
}

// EncodeBlock spells an answer to /block.
func EncodeBlock(r *coretypes.ResultBlock) ([]byte, error) {
	if r.Block == nil {
		return cmtjson.Marshal(r)
	}
	bare, err := cmtjson.Marshal(&coretypes.ResultBlock{BlockID: r.BlockID, Block: withoutTxs(r.Block)})
	return fillTxs(bare, r.Block.Txs), err
}

func withoutTxs(b *cmttypes.Block) *cmttypes.Block {
	return &cmttypes.Block{Header: b.Header, Data: cmttypes.Data{Txs: b.Txs[:0]}, Evidence: b.Evidence, LastCommit: b.LastCommit}
}

func fillTxs(bare []byte, all cmttypes.Txs) []byte {
	room := 0
	for _, tx := range all {
		room += base64.StdEncoding.EncodedLen(len(tx)) + len(`"",`)
	}
	return fill(bare, `"data":{"txs":`, "[]", room, all, func(text []byte, tx cmttypes.Tx) []byte { return spellBytes(text, tx) })
}

// fill puts a list in the place of a field's empty value. No string before that can look like the field, since its quotes are escaped.
func fill[T any](bare []byte, field, empty string, room int, items []T, spell func([]byte, T) []byte) []byte {
	if len(items) == 0 {
		return bare
	}
	before, after, _ := bytes.Cut(bare, []byte(field+empty))
	text := append(append(make([]byte, 0, len(bare)+room), before...), field...)
	return append(spellList(text, items, spell), after...)
}

// spellStored is spellTx for a result that is encoded.
func spellStored(text, result []byte) []byte {
	const code, data, log, info, gasWanted, gasUsed, codespace = 1, 2, 3, 4, 5, 6, 8
	var field [codespace + 1][]byte
	for unread := result; len(unread) > 0; {
		number, value, rest := CutField(unread)
		if unread = rest; int(number) < len(field) {
			field[number] = value
		}
	}
	text = strconv.AppendUint(append(text, `{"code":`...), numberIn(field[code]), 10)
	text = spellBytes(append(text, `,"data":`...), field[data])
	text = spellString(append(text, `,"log":`...), field[log])
	text = spellString(append(text, `,"info":`...), field[info])
	text = strconv.AppendInt(append(text, `,"gas_wanted":"`...), int64(numberIn(field[gasWanted])), 10)
	text = strconv.AppendInt(append(text, `","gas_used":"`...), int64(numberIn(field[gasUsed])), 10)
	text = append(text, `","events":[`...)
	for event := range Events(result) {
		text = append(spellString(append(text, `{"type":`...), event.Type()), `,"attributes":[`...)
		for a := range event.Attributes() {
			text = spellString(append(text, `{"key":`...), a.Key)
			text = spellString(append(text, `,"value":`...), a.Value)
			text = append(strconv.AppendBool(append(text, `,"index":`...), a.Index), "},"...)
		}
		text = append(bytes.TrimSuffix(text, []byte(",")), "]},"...)
	}
	text = append(bytes.TrimSuffix(text, []byte(",")), `],"codespace":`...)
	return append(spellString(text, field[codespace]), '}')
}
