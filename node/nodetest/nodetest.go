// Package nodetest names the few of a node's inner types that a rehearsal needs in order to make a node misbehave.
// A chain has no use for it.
package nodetest

import (
	"example.org/changeover/node/internal/archive"
	"example.org/changeover/node/internal/disk"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/statesync/swarm"
)

type (
	// ArchiveMessage is what the archive's reactor sends and receives.
	ArchiveMessage = archive.Message
	// ArchiveResponse is the part of one that answers a request.
	ArchiveResponse = archive.Response
	// Routes are the RPC's routes, before they are served.
	Routes = rpc.Routes
	// Shortcut answers some calls ahead of the routes.
	Shortcut = rpc.Shortcut
)

const (
	// ArchiveReactor is the switch's name for the archive's reactor.
	ArchiveReactor = archive.ReactorName
	// SwarmStatusPath is where a node tells peers what state it can serve.
	SwarmStatusPath = swarm.PathStatus
	// ChunkedDir is the folder of the chunked store, in a node's data.
	ChunkedDir = disk.Chunked
	// SnapshotsDir is the folder of the SDK's snapshots there.
	SnapshotsDir = disk.Snapshots
)

// DropUnfinishedStores is what a node does at its start about an upgrade that it was killed in.
var DropUnfinishedStores = disk.DropUnfinishedStores
