// Package swarm moves the chunked store's state between nodes.
//
// Every node runs a Server. A node without state runs a Client too, which takes these steps:
//
//  1. It chooses a checkpoint, and checks its manifest against a signed app hash.
//  2. It fetches the checkpoint's chunks from many peers at once (package schedule says which from whom),
//     while its own server hands on those that it has.
//  3. It applies the changesets of the blocks made since, each checked against its header.
//  4. If the application has snapshot extensions, it fetches those from listed peers (see package extension).
//
// Nothing else that a peer says is believed, so peers need no names or keys, and the protocol is plain HTTP
// on a port of its own. That costs a tenth of the CPU of CometBFT's connections, and no vote ever queues
// behind a chunk.
package swarm
