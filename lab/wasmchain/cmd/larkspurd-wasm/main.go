// Command larkspurd-wasm is the daemon of the example CosmWasm chain, for rehearsals. Each such program is
// large, so this one also stands for larkspurd-rogue and larkspurd-stock where its environment says so.
package main

// The VM is a shared library. This has the daemon look for it beside itself, where `make build` puts it.

// #cgo LDFLAGS: -Wl,-rpath,$ORIGIN
import "C"

import (
	"os"

	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/larkspur/stock"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/lab/wasmchain"
	"example.org/changeover/node"
)

func main() {
	if os.Getenv(behaviour.StockVariable) != "" {
		stock.Main(wasmchain.Chain)
		return
	}
	var hooks nodehooks.Hooks
	if file := os.Getenv(rogue.BehaviourVariable); file != "" {
		hooks = rogue.Hooks(behaviour.Watch(file))
	}
	root := daemon.CommandOf(wasmchain.Chain, node.Options{})
	root.Use, root.Short = "larkspurd-wasm", "Larkspur with CosmWasm and a fee market"
	daemon.Run(root, hooks)
}
