# G3. One wiped validator stalled a quorum, if its last signature was a prevote

CometBFT leaves the step of prevoting only when a vote is added during it. A wiped node got every prevote, its own too, before that step, and so never precommitted.

If consensus has stayed in that step for a second with prevotes from over two-thirds, the guard precommits nil, which is always safe. Keeping the node's own prevote back would have needed one more wrapper of the reactor.
`TestAValidatorWipedAfterItsPrevoteEndsTheStall` shows it. It costs at most that round.
