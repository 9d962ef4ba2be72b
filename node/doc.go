// Package node runs a node of any Cosmos SDK chain that has the changeover module.
// A chain's daemon calls AddCommands in place of the SDK's server.AddCommands.
//
// This is the standard node: CometBFT's own consensus, block sync, mempool, RPC handlers and index, with
// what a changeover needs beside them. Package fast replaces some of those, through [Options.Replace]. Every place
// where either touches CometBFT is listed in docs/reference/cometbft.md.
//
// A node's life has three steps, and its RPC says throughout which one it is in:
//
//  1. It checks its data, and sets aside what is damaged (packages disk and recovery).
//  2. If it has no state, it fetches one and verifies it (packages statesync/join and statesync/swarm).
//  3. It runs CometBFT. It answers only while it is caught up (package catchup),
//     and tells the chain when it is ready to validate (package heartbeat).
//
// To recover from damage, or from falling behind, it takes the three steps again in a fresh process.
package node
