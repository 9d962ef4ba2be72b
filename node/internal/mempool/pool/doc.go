// Package pool holds the transactions that wait for a block, in place of CometBFT's mempool.
//
// Every transaction, a client's or a peer's, takes the same way in:
//
//  1. [Pool.prepare] reads it and verifies its signature, beside any others and whatever its sequence. If the application has a
//     checker that can stand in for its ante handler, that has its say here too.
//  2. If it is ahead of its turn it is parked, at the expense of whoever brought it. Whoever files its predecessor takes it on.
//  3. Unless the checker has vouched for it, a check slot runs the ante handler, on the last committed state.
//  4. It is filed by account and sequence, against the sum of the fees that wait.
//
// Peers tell each other what they hold, and each fetches what it lacks from one of them. They
// take no other word from each other: a client gets its yes only from a block.
// Listed peers are those that the operator has named. All others are strangers: they pass
// transactions on like any other, but nobody waits long for them.
package pool
