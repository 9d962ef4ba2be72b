// Package node runs a node of any Cosmos SDK chain that has the changeover module.
// A chain's daemon calls AddCommands in place of the SDK's server.AddCommands.
//
// This package only wires the parts in internal/ to each other and to CometBFT. ARCHITECTURE.md shows them.
// Package fast replaces some, through [Options.Replace].
//
// A node's life has three steps, and its RPC says throughout which one it is in:
//
//  1. It checks and migrates its data, and sets aside what is damaged.
//  2. If it has no state, it fetches one and verifies it.
//  3. It runs CometBFT, answers while it is at the tip, and tells the chain when it is ready to validate.
//
// To recover from damage, or from falling behind, it takes the three steps again in a fresh process.
package node
