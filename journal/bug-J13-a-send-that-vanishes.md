# J13. A lying peer could make an uncleared send vanish

**How it showed.** A peer left out a send's transaction, so it was filed as its block's own. Once that header had expired, no search found it.

**Cause.** `block_search` needs the header, which was dropped whatever was filed under it. A joiner also refused such a send if it lacked the header.

**Fix.** The headers of such a block and of the next are kept until the send is cleared. A joiner that cannot prove them files the send under an empty transaction, where `tx_search` finds it.

**Tests.** `TestAPeerCannotMakeAnUnclearedSendExpire`. `TestAPeerCannotFileASendWhereNoRelayerFindsIt` asserted that a send below the headers is refused, and now that it is taken and found.

**Cost.** Two headers for each block with such a send.

**Since [J24](bug-J24-a-made-up-transaction.md)** a joiner files no send as a block's own on a peer's word. The headers are kept for the blocks that a node executed.
