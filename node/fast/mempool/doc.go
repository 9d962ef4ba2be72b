// Package mempool holds the transactions that wait for a block, in place of CometBFT's mempool.
//
// Each node checks a transaction once, with the application's own ante handler, against the last
// committed state. That state never changes, so checks run side by side and wait for no block.
// An account's payments are filed by sequence number, so they may come in any order and by any
// way, and need no second check after each block. Peers tell each other what they hold, and each
// fetches what it lacks from one of them. Receipts come back by the same ways, and tell a node
// when every quorum has a holder of what it was sent.
package mempool
