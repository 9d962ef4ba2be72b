package ibcclient

import (
	"context"
	"encoding/json"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/internal/results"
)

// CometBFT's client reads results and proofs through protobuf's reflection, and again at each level
// of the answer. For a batch of 250 packets that was most of a relayer's work, so they are read here.

// committedTx is what matters of an answer to /tx.
type committedTx struct {
	Height int64      `json:"height,string"`
	Result results.Tx `json:"tx_result"`
}

// queryAnswer is what matters of an answer to /abci_query.
type queryAnswer struct {
	Code           uint32
	Codespace, Log string
	Value          []byte
	ProofOps       *cmtcrypto.ProofOps
}

// plainJSON has CometBFT's decoder leave a value to the standard one.
type plainJSON[T any] struct{ value T }

func (p *plainJSON[T]) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &p.value) }

func (e *endpoint) tx(ctx context.Context, hash []byte) (committedTx, error) {
	var answer plainJSON[committedTx]
	_, err := e.plain.Call(ctx, "tx", map[string]any{"hash": hash, "prove": false}, &answer)
	return answer.value, err
}

// ownEvents are those that a block emitted outside its transactions. A stock node ignores "without_txs", and their results are then skipped here.
func (e *endpoint) ownEvents(ctx context.Context, height int64) ([]abci.Event, error) {
	var answer plainJSON[struct {
		Events results.EventList `json:"finalize_block_events"`
	}]
	_, err := e.plain.Call(ctx, "block_results", map[string]any{"height": height, "without_txs": true}, &answer)
	return answer.value.Events.Stock(), err
}

// query asks about the state that the block at height left, or about the newest if that is zero.
func (e *endpoint) query(ctx context.Context, path string, data []byte, height int64, prove bool) (queryAnswer, error) {
	var answer plainJSON[struct{ Response queryAnswer }]
	params := map[string]any{"path": path, "data": cmtbytes.HexBytes(data), "height": height, "prove": prove}
	began := time.Now()
	if _, err := e.plain.Call(ctx, "abci_query", params, &answer); err != nil {
		return queryAnswer{}, err
	}
	e.roundTrip.note(time.Since(began))
	if r := answer.value.Response; r.Code != abci.CodeTypeOK {
		return queryAnswer{}, &Refusal{r.Codespace, r.Code, r.Log}
	}
	return answer.value.Response, nil
}

// readIBC reads a key of IBC's store, on the endpoint's word.
func (e *endpoint) readIBC(ctx context.Context, key []byte, height int64) ([]byte, error) {
	answer, err := e.query(ctx, "/store/"+exported.StoreKey+"/key", key, height, false)
	return answer.Value, err
}
