# B240. One proposer's block of empty transactions could exhaust the nodes that relay it

**Found by** an internal review of compact blocks, before their release.

**How it showed.** One validator of four signed a block of ten million empty transactions, which fits in 21 MB. A fast node with nine configured fast peers grew to 5.5 to 6.0 GB in three runs of three. In one of them the chain, which needed that node, took 51 s for 14 blocks. Before compact blocks the node reached 1.6 GB, and with 21 transactions of 1 MB it reaches 0.8.

**Cause.** The relay decoded any signed block, and listed all of its transactions once more for each peer, on as many goroutines. Only then did it find the message too large. A configured peer's compact block was likewise decoded with no limit on its ids, signatures or evidence.

**Fix.** A block's lists are counted before it is decoded, as an untrusted peer's are in block sync. One with over 131,072 items goes in parts, and no more are read from a compact block. The node then reached 1.5 and 1.6 GB. To limit only the ids would have left the relay's own decoding, for heights that consensus may never look at.

**Cost.** Six passes over a block's outer fields, once at each node. A true block with so many items is not compacted. CometBFT still decodes the proposal, which is the 1.5 GB that is left, on every node.

**Test.** `TestABlockOfCountlessEmptyItemsIsNotTakenApart` failed before.
