package comet

import (
	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/node"
)

// Node is CometBFT, put together.
type Node = node.Node

// What builds one.
var (
	NewNode                = node.NewNodeWithContext
	CustomReactors         = node.CustomReactors
	DefaultMetricsProvider = node.DefaultMetricsProvider
)

// The block sync reactor, and its error for a block that a peer has made up.
type (
	BlockSyncReactor = blocksync.Reactor
	ErrInvalidBlock  = blocksync.ErrReactorValidation
)

// BlockSyncChannel is that reactor's.
const BlockSyncChannel = blocksync.BlocksyncChannel

// What checks its messages, and counts nothing.
var (
	ValidateBlockSyncMessage = blocksync.ValidateMsg
	NopBlockSyncMetrics      = blocksync.NopMetrics
)
