// Package node runs a node of any Cosmos SDK chain that has the changeover module.
// A chain's daemon calls AddCommands in place of the SDK's server.AddCommands.
//
// A node's life has three steps, and its RPC says throughout which one it is in:
//
//  1. It checks its data, and sets aside what is damaged (package disk).
//  2. If it has no state, it fetches one and verifies it (packages join and swarm).
//  3. It runs CometBFT. It answers only while it is caught up (package tip),
//     and tells the chain when it is ready to validate (package heartbeat).
//
// There is one way to recover, from damage or from falling behind: the process
// replaces itself with a fresh copy, which takes the three steps again. That is
// no more than a crash, which every part must survive anyway.
package node
