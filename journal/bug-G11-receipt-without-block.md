# G11. A new validator signed a receipt for L without having L

It did so after 10 s with the quorum and no parts, because holders in a later round sent none. The timer is gone. Holders now gather the block's parts, apart from their consensus, and send them to whoever is waiting for them.
A node that lacks some says so every second, by CometBFT's own message. A holder asks for votes at L+1 only once it has the block, so it no longer has to reconnect to get it.

`TestNoOldNodeCommitsTheLastBlockWhileNoNextValidatorHasIt` and `TestAHolderPassesOnABlockThatItsConsensusDoesNotKnow` show it. No new message is needed.
