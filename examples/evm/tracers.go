package main

import (
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/eth/tracers"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // callTracer and its like, which cosmos/evm takes to be there
	"github.com/ethereum/go-ethereum/params"
)

var errNoTracer = errors.New("this node has no such tracer, and runs none in JavaScript")

func init() {
	tracers.DefaultDirectory.RegisterJSEval(func(string, *tracers.Context, json.RawMessage, *params.ChainConfig) (*tracers.Tracer, error) {
		return nil, errNoTracer
	})
	// This one has no Stop. cosmos/evm calls that at a timeout, in a goroutine whose panic would end the node.
	tracers.DefaultDirectory.Register("keccak256PreimageTracer", func(*tracers.Context, json.RawMessage, *params.ChainConfig) (*tracers.Tracer, error) {
		return nil, errNoTracer
	}, false)
}
