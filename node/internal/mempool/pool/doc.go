// Package pool holds the transactions that wait for a block, in place of CometBFT's mempool.
//
// Each node checks a transaction once, with the application's own ante handler, against the last
// committed state. That state never changes, so checks run side by side and wait for no block.
// An account's payments are filed by sequence number, and need no second check after each block.
// One that comes ahead of its turn waits outside, at the expense of whoever brought it.
//
// Peers tell each other what they hold, and each fetches what it lacks from one of them. They
// take no other word from each other: a client gets its yes only from a block.
// Listed peers are those that the operator has named. All others are strangers: they pass
// transactions on like any other, but nobody waits long for them.
package pool
