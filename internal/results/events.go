package results

import (
	"bytes"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
)

// EncodeEvent spells what follows the query in a subscription's event, and so is the same for every subscriber.
func EncodeEvent(data cmttypes.TMEventData, events map[string][]string) ([]byte, error) {
	spelt, err := encodeData(data)
	text := append(append(make([]byte, 0, len(spelt)+128*len(events)), `,"data":`...), spelt...)
	text = append(text, `,"events":{`...)
	for tag, values := range events { // CometBFT has them in no order either
		text = append(spellList(append(spellString(text, tag), ':'), values, spellString), ',')
	}
	return append(bytes.TrimSuffix(text, []byte(",")), "}}"...), err
}

// encodeData leaves all but the long lists to CometBFT. In an event it omits one that is empty, so each gets a placeholder.
func encodeData(data cmttypes.TMEventData) ([]byte, error) {
	switch e := data.(type) {
	case cmttypes.EventDataTx:
		if events := e.Result.Events; len(events) > 0 {
			room := 2 * e.Result.Size()
			e.Result.Events = []abci.Event{{}}
			bare, err := cmtjson.Marshal(e)
			return fill(bare, `"events":`, "[{}]", room, events, spellSparseEvent), err
		}
	case cmttypes.EventDataNewBlock:
		if results := e.ResultFinalizeBlock.TxResults; len(results) > 0 && e.Block != nil {
			all, room := e.Block.Txs, 2*e.ResultFinalizeBlock.Size()
			e.Block, e.ResultFinalizeBlock.TxResults = withoutTxs(e.Block), []*abci.ExecTxResult{nil}
			bare, err := cmtjson.Marshal(e)
			return fill(fillTxs(bare, all), `"tx_results":`, "[null]", room, results, spellTx), err
		}
	}
	return cmtjson.Marshal(data)
}

func spellSparseEvent(text []byte, e abci.Event) []byte {
	if e.Type != "" && len(e.Attributes) > 0 {
		return spellEvent(text, e)
	}
	sparse, _ := cmtjson.Marshal(e) // it has only strings
	return append(text, sparse...)
}
