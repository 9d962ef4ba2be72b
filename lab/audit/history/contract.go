package history

import (
	"fmt"
	"slices"
	"sort"

	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
)

// countPath is the query by which a node is made to run a contract.
const countPath = "/cosmwasm.wasm.v1.Query/SmartContractState"

// A Contract is an instance of the rehearsal's counter, whose code is its own. It answers a call,
// or a query, with how often it has been called.
type Contract struct {
	Address  string
	Uploaded int64     // in this block
	Calls    []Call    // in order
	Answers  []*Answer // to queries, failures included
}

// A Call is one that a block executed.
type Call struct {
	Height int64
	Code   uint32
	Result string
	Count  int // of the calls that have succeeded, this one included
}

// CountAfter is how many calls had succeeded by the end of a block.
func (c *Contract) CountAfter(height int64) int {
	if later := sort.Search(len(c.Calls), func(i int) bool { return c.Calls[i].Height > height }); later > 0 {
		return c.Calls[later-1].Count
	}
	return 0
}

// Counted spells a count as the contract does.
func Counted(count int) string { return fmt.Sprintf(`"%010d"`, count) }

// Result is what the contract said, in an answer to a query.
func (a *Answer) Result() string { return string(bytesField(a.Response.Value, 1)) }

// An upload stores code, and makes an instance of it.
type upload struct{ label string }

// Unmarshal reads a MsgStoreAndInstantiateContract.
func (u *upload) Unmarshal(message []byte) error {
	const label = 7
	u.label = string(bytesField(message, label))
	return nil
}

type execution struct{ contract string }

// Unmarshal reads a MsgExecuteContract.
func (e *execution) Unmarshal(message []byte) error {
	const contract = 2
	e.contract = string(bytesField(message, contract))
	return nil
}

// traceContracts leaves out any that an outside client uploaded, unless it called that a counter too.
func (r *Run) traceContracts() {
	byAddress := map[string]*Contract{}
	for _, block := range r.Main.Blocks {
		if block.Body == nil {
			break
		}
		for _, tx := range block.Body.Txs {
			for _, message := range tx.Messages {
				r.traceContractMessage(byAddress, block.Height, tx.Code, message)
			}
		}
	}
	for _, answer := range slices.Concat(r.Main.Answers, r.Main.failedAnswers) {
		if contract := byAddress[string(bytesField(answer.Data, 1))]; contract != nil && answer.Path == countPath {
			contract.Answers = append(contract.Answers, answer)
		}
	}
}

func (r *Run) traceContractMessage(byAddress map[string]*Contract, height int64, code uint32, message Message) {
	returned := string(bytesField(message.Response, 1))
	switch body := message.Body.(type) {
	case *upload:
		if code == abci.CodeTypeOK && body.label == "counter" {
			byAddress[returned] = &Contract{Address: returned, Uploaded: height}
			r.Contracts = append(r.Contracts, byAddress[returned])
		}
	case *execution:
		// An outside client may get its call wrong. One of the load's that a block has out of order is sent again.
		excused := code != abci.CodeTypeOK && r.Payment(message.Tx) == nil || code == sdkerrors.ErrWrongSequence.ABCICode()
		if contract := byAddress[body.contract]; contract != nil && !excused {
			call := Call{Height: height, Code: code, Result: returned, Count: contract.CountAfter(height)}
			if code == abci.CodeTypeOK {
				call.Count++
			}
			contract.Calls = append(contract.Calls, call)
		}
	}
}
