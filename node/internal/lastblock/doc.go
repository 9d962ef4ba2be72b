// Package lastblock keeps a node from committing a validator set's last block before a third of the next set has it.
//
// Otherwise that block's quorum could be known only to nodes that are about to go, and go with them: a committed
// block that nobody can commit again, and the end of the chain. So every node, a next validator's too, holds back the
// precommits that would complete the quorum, saves them, and passes them on to its peers, with the block. It counts them once next validators
// with a third of the power have each signed a [Receipt] for the block, or a vote at the next height. There is no time limit, since
// without the next set the chain can go no further anyway. Nothing else that a peer says ends the hold.
//
// This only delays messages, and consensus is safe under any delay. At every other height the package only
// puts messages through package screen. Package catchup keeps block sync from going round the hold.
package lastblock
