# G30. With vote extensions, a set's only validator could not mend itself

Found by an internal tester of the node's core. The validator fetched a state, and hit `CONSENSUS FAILURE` at that start and at every later one.
A fetched state has no extensions for its last commit. CometBFT gets them by syncing one block first, but it skips block sync for a set's only validator, which then panics as it builds a proposal.

CometBFT has no setting for that, and decides by the first key that the signer names. So in just that case, with no block stored, the node names a random key once. Consensus and the RPC ask again, and get the true one.

`TestTheOnlyValidatorOfAChainWithVoteExtensionsMendsItself` failed before, and passes. It would also show a later CometBFT that asks in another order.

**Cost.** At such a start CometBFT logs `This node is not a validator`, and the node waits for a peer that has the blocks after its state.
