// Package nodetest is for tests alone. It names the few of a node's formats that a rehearsal reads or forges,
// and the repair that a chain's test of its own upgrade may want. Nothing here can change how a node behaves.
package nodetest

import (
	"example.org/changeover/node/internal/archive"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/statesync/swarm"
)

type (
	// ArchiveMessage is what the archive's reactor sends and receives.
	ArchiveMessage = archive.Message
	// ArchiveResponse is the part of one that answers a request.
	ArchiveResponse = archive.Response
)

const (
	// ArchiveReactor is the switch's name for the archive's reactor.
	ArchiveReactor = archive.ReactorName
	// SwarmStatusPath is where a node tells peers what state it can serve.
	SwarmStatusPath = swarm.PathStatus
	// ChunkedDir is the folder of the chunked store, in a node's data.
	ChunkedDir = datadir.Chunked
	// SnapshotsDir is the folder of the SDK's snapshots there.
	SnapshotsDir = datadir.Snapshots
)

// DropUnfinishedStores is what a node does at its start about an upgrade that it was killed in.
var DropUnfinishedStores = datadir.DropUnfinishedStores

// FastSwitches returns the settings of app.toml's [changeover.fast] that turn every replacement on, or off.
func FastSwitches(on bool) map[string]any {
	return map[string]any{"mempool": on, "consensus": on, "tx-index": on, "rpc": on, "execution": on}
}
