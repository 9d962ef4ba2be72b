package main

import (
	"context"
	"fmt"
	"time"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/bench/internal/homes"
	"example.org/changeover/lab/internal/jsonrpc"
)

const joinerName = "joiner"

// timeJoiner starts one more node from an empty folder, and prints what it has taken to reach each stage. It needs no check
// of its own: a node is ready only once it has executed blocks on its state, to the chain's app hashes.
func (n *network) timeJoiner(ctx context.Context, o options) error {
	var trusted struct {
		Sync struct {
			Height int64  `json:"latest_block_height,string"`
			Hash   string `json:"latest_block_hash"`
		} `json:"sync_info"`
	}
	if err := persist(ctx, func() error {
		_, err := n.rpcs[0].Call(ctx, "status", jsonrpc.Params{}, &trusted)
		return err
	}); err != nil {
		return err
	}
	comet := o.cometSettings()
	comet["statesync.enable"] = true
	comet["statesync.rpc_servers"] = "http://" + n.rpcs[0].Address + ",http://" + n.rpcs[o.validators-1].Address
	comet["statesync.trust_height"], comet["statesync.trust_hash"] = trusted.Sync.Height, trusted.Sync.Hash
	if err := n.start(ctx, o.program, joinerName, o.validators, comet, o.appSettings()); err != nil {
		return err
	}
	began := time.Now()
	var reached nodestatus.Stage
	for reached != nodestatus.Ready {
		if !wait.Sleep(ctx, 4*pollEvery) {
			return context.Cause(ctx)
		}
		status, err := nodestatus.Fetch(ctx, n.chain.Address(o.validators, homes.RPC))
		if usage, _ := n.processes.Usage(joinerName); err == nil && status.Stage != reached {
			reached = status.Stage
			fmt.Printf("the joiner was %s after %.1f s, at block %d, with %d MB fetched, %.1f s of CPU and at most %d MB of memory\n",
				reached, time.Since(began).Seconds(), status.Height, status.StateBytesFetched>>20, usage.CPU.Seconds(), usage.PeakRSSBytes>>20)
		}
	}
	return nil
}
