package audit

import (
	"bytes"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// wasmvmFailure is x/wasm's code for a call whose contract the VM cannot find.
const wasmvmFailure = 29

var contractDoctorings = []doctoring{
	{"a node that joined without some code", "6.4", "new2 could not run", nil, func(s *specimen) {
		s.editAnswer("new2", func(answer *abci.ResponseQuery) {
			answer.Code, answer.Log, answer.Value = 6, "Error opening Wasm file for reading", nil
		})
	}},
	{"a node with another count", "6.4", "where the calls add up to", []string{"1.9"}, func(s *specimen) {
		s.editAnswer("new2", func(answer *abci.ResponseQuery) {
			answer.Value = bytes.Replace(answer.Value, []byte(`"0`), []byte(`"1`), 1)
		})
	}},
	{"a node that never ran a contract", "6.4", "by new0 after the drain", nil, func(s *specimen) {
		contract := []byte(s.truth.Contracts[1].Address)
		s.drop(func(e record.Entry) bool {
			return e.Node == "new0" && e.Query != nil && bytes.Contains(e.Query.Data, contract)
		})
	}},
	{"a node with other results for a call", "6.4", "new1 has other results", []string{"1.7"}, func(s *specimen) {
		height := s.truth.Contracts[0].Calls[0].Height
		_, results := s.block(s.main(), height)
		results.TxResults[0].Code = wasmvmFailure
		s.add(record.Entry{Node: "new1", Block: &record.Block{Block: s.blockEntry(s.main(), height).Block.Block, Results: must(results.Marshal())}})
	}},
	{"a call that a quorum failed", "6.4", "with code 29", []string{"4.1"}, func(s *specimen) {
		tx := s.failedCallAtTheTip()
		s.add(record.Entry{Tx: &record.Tx{Bytes: tx, Kind: record.Call, Due: s.truth.End()}})
		s.add(record.Entry{At: s.truth.Last, Saved: &record.Saved{Tx: record.HashOf(tx), Height: lastWhole(s.main()).Height + 1, Code: wasmvmFailure}})
	}},
	{"a call that was counted twice", "6.4", "returned", nil, func(s *specimen) { s.callAtTheTip(2) }},
}

// editAnswer changes what a node said when it last ran the second contract.
func (s *specimen) editAnswer(node string, edit func(*abci.ResponseQuery)) {
	e := s.find(func(e record.Entry) bool {
		return e.Node == node && e.Query != nil && e.At.After(s.truth.End()) && bytes.Contains(e.Query.Data, []byte(s.truth.Contracts[1].Address))
	})
	var answer abci.ResponseQuery
	require.NoError(s, answer.Unmarshal(e.Query.Response))
	edit(&answer)
	e.Query = &record.Query{Path: e.Query.Path, Data: e.Query.Data, Latest: true, Response: must(answer.Marshal())}
}

// callAtTheTip adds a block with a call, which raises the first contract's count by a step.
func (s *specimen) callAtTheTip(step int) (tx []byte) {
	contract, tip := s.truth.Contracts[0], lastWhole(s.main())
	runs := slices.DeleteFunc(slices.Clone(s.entries), func(e record.Entry) bool { // which extend would drop
		return answerHeight(e) != tip.Height || e.Query.Path != contract.Answers[0].Path
	})
	call := protowire.AppendString(protowire.AppendTag(nil, 2, protowire.BytesType), contract.Address)
	body := txtypes.TxBody{Messages: []*codectypes.Any{{TypeUrl: "/cosmwasm.wasm.v1.MsgExecuteContract", Value: call}}}
	tx = must((&txtypes.TxRaw{BodyBytes: must(body.Marshal())}).Marshal())
	s.extend(s.main(), forgery{
		tx:       tx,
		response: &gogotypes.StringValue{Value: history.Counted(contract.CountAfter(tip.Height) + step)}, // the same on the wire
	})
	s.entries = append(s.entries, runs...)
	return tx
}

func (s *specimen) failedCallAtTheTip() (tx []byte) {
	tx = s.callAtTheTip(0)
	s.editResults(s.main(), lastWhole(s.main()).Height+1, func(results *abci.ResponseFinalizeBlock) { results.TxResults[0].Code = wasmvmFailure })
	return tx
}

func TestAnOutsideClientsCallMayFail(t *testing.T) {
	s := copyOf(t, withContracts)
	s.failedCallAtTheTip()
	require.Empty(t, s.audit().Violations())
}

func TestATrueRecordOfContractsPasses(t *testing.T) {
	s := copyOf(t, withContracts)
	require.Empty(t, s.audit().Violations())
	s.callAtTheTip(1)
	require.Empty(t, s.audit().Violations(), "or a test could pass on the flaws of the forger's tools")
}

func TestADoctoredRecordOfContractsFails(t *testing.T) {
	requireEachToFail(t, withContracts, contractDoctorings)
}
