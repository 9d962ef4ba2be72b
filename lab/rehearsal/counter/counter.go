// Package counter is the contract that rehearsals of the CosmWasm chain upload and call: it counts its calls.
// It has x/wasm's messages for that too, so that the laboratory need not link the VM.
package counter

import (
	_ "embed" // for the contract
	"encoding/binary"
	"slices"
)

// wat2wasm is part of WABT, the WebAssembly Binary Toolkit.
//
//go:generate wat2wasm counter.wat -o counter.wasm
//go:embed counter.wasm
var compiled []byte

// Label is that of every instance. The audit knows a counter by it.
const Label = "counter"

// anything is a message for the contract, which reads none.
const anything = "{}"

// Code is the contract with a custom section of the given name. The VM runs no such section,
// but it changes the checksum, so a node that has one edition's code cannot run another's.
func Code(edition string) []byte {
	const customSection = 0
	withLength := func(data []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(data))), data...) }
	return slices.Concat(compiled, []byte{customSection}, withLength(withLength([]byte(edition))))
}

// Upload stores an edition's code, and makes one instance of it.
func Upload(sender, edition string) *Message {
	return message("MsgStoreAndInstantiateContract", bytesField(1, sender), bytesField(3, Code(edition)), bytesField(7, Label), bytesField(8, anything))
}

// Call adds one to an instance's count.
func Call(sender, contract string) *Message {
	return message("MsgExecuteContract", bytesField(1, sender), bytesField(2, contract), bytesField(3, anything))
}

// Pin has every node keep some code compiled and in memory, from when it starts. Only governance may ask it.
func Pin(authority string, codeID uint64) *Message {
	return message("MsgPinCodes", bytesField(1, authority), bytesField(2, binary.AppendUvarint(nil, codeID)))
}

// The paths of the queries below.
const (
	CountPath  = "/cosmwasm.wasm.v1.Query/SmartContractState"
	NewestPath = "/cosmwasm.wasm.v1.Query/ContractsByCreator"
)

// Count asks an instance for its count. A node must run the code to answer.
func Count(contract string) *Message {
	return message("QuerySmartContractStateRequest", bytesField(1, contract), bytesField(2, anything))
}

// Newest asks for the instances that an account made last, newest first.
func Newest(creator string, limit uint64) *Message {
	const limitField, reverseField = 3, 5
	page := slices.Concat(intField(limitField, limit), intField(reverseField, 1))
	return message("QueryContractsByCreatorRequest", bytesField(1, creator), bytesField(2, page))
}
