// Package ibcclient talks to any Cosmos chain over CometBFT's standard RPC.
//
// From the bottom up:
//
//   - A [Chain] is a list of endpoints with failover. It answers gRPC queries, proves keys and
//     fetches light blocks.
//   - An [Account] signs and submits transactions. Everything above it sees only a [Submitter].
//   - [FindPath] chooses the headers that take a light client to a height, and [Client] turns them
//     into messages.
//   - A [Link] joins two chains. It opens connections and channels. Package relay carries their packets.
//
// Nothing here keeps state that matters. Each step reads both chains and does what is missing, so
// a process may be killed at any moment, start late, or race any number of others.
package ibcclient
