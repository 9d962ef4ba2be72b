# N4. A joiner's search was partial, and gave no error

**How it showed.** A review searched a stated range of heights on a joiner, and got 933 of 1,387 transactions. After a changeover every node is a joiner.

**Cause.** A search spoke "of the blocks that the node holds", as a stock node's does. A client cannot tell that from the whole answer.

**Fix.** A search fails if its range reaches below the first block from which the index is whole, and the error names that height. That is one check in `txindex.Finder`, behind RPC, gRPC and REST and both indexes.
It is made after the search, since pruning moves that block. `block_search` also fails if a match is pruned, where [V45](bug-V45-pruned-blocks-were-counted.md) had left it out.
`doctor` warns if no endpoint that stays has the chain's first block.

**A search with no range** reaches the first block.

| Option | Why not |
|---|---|
| Answer it as before | `message.sender='…'` is how a wallet shows a history, and how an exchange looks for a deposit. It is the very case |
| Answer if the page is full, newest first | `total_count` would be false, and clients page by it |
| Pass it to `rpc_servers` | Nothing proves that an answer is whole |
| **Fail it** | Chosen. The client adds `tx.height>=N`, and so knows what it gets |

**Two exceptions** keep relayers working.

- A search that names one occurrence, and finds it: a hash, a signature, a packet, or a client's update to one height. Hermes 1.11 asks in only those ways. By its source, an error from the last is treated as an empty answer.
- A search for packet events alone is completed by the archive. Unless it names one packet, it leaves out the sends that were cleared before the node joined, and acknowledgements older than the window.
  It cannot fail, since `@confio/relayer` asks with no range. It cannot be whole: once a send is cleared, no state or header commits to its event, so no joiner can verify it.

**Cost.** On a joiner, and on a fast node that prunes, a client that searches with no range now gets an error. CometBFT's index outlasts pruning, so a standard node that has run from genesis is not affected,
unless it adopted the module after pruning: it cannot tell an empty pruned block from one that a crash left out.

**Tests.** `TestAJoinersSearchEqualsAnOldNodesOrFails`, by all three interfaces, and `TestAPrunedNodesSearchIsWholeOrFails`, on both kinds of node.
The outside checker, unchanged, passed `couriers-alone` on fast nodes, with 719 searches.
It counts an error as an honest answer. Every one of its searches by sender on a joiner was an error, so it now checks those on old nodes alone.

**A range that ends ahead of the node.** The promise check found the same kind at the other end. For 3 s after it was cut off, a node answered `tx.height>=83 AND tx.height<=86` with 144 of 224 transactions and no error,
though other nodes had shown block 86. A search waited only for the blocks that the node had stored. It now waits for its upper bound, or fails, if that is up to 1,000 blocks ahead. Waiting for any bound was rejected:
clients write a huge one to mean none. `TestASearchUpToABlockThatTheNodeLacksWaitsForItOrFails` failed before the change, on both kinds of node.

## The exception for packets was the same bug

**Found by** the internal test of answers, January 2027 (answers/known-N4), which ran it. Of three sends, two were cleared before a node joined. Searches by channel gave 1 of 3.
Those by one height, by sequence alone, or by the other end's channel and a sequence gave 0, with no error. With no index, so did every other form.

**Cause.** The index refused rightly, and the archive dropped that refusal unless the query had one of a few forms. "Names one packet" was defined in both.

**Fix.** The archive no longer merges its matches with the index's. If the index is whole, that is the answer. Otherwise the archive answers alone, and only if it finds the one packet that is named or has every match.
It can know that of acknowledgements, since state commits to each for ever, so that each is held or is in a gap. It never knows it of sends. "It cannot fail", above, was wrong: the only client that it spared cannot read ibc-go v10's packet events anyway.

Hermes and the courier name one packet in each search, and get what they got before. An archive that is filled from a joiner's RPC asked for spans of sequences, and now asks for each packet when that is refused.

**Tests.** `TestALateRelayerFindsUnclearedPackets`, `TestANodeWithNoIndexDeniesNoSend` and `TestAJoinersSearchEqualsAnOldNodesOrFails`; the last two were seen to fail before the fix. `TestAnArchiveIsFilledFromTheRPCOfANodeThatHasJoined` covers the filling.
Several tests had asserted the partial answers, and now assert the refusal. The archive's tests ran on CometBFT's index, which never says what it lacks, so they had not reached the faulty code at all.

**Cost.** A relayer that lists a connection's sends, as `@confio/relayer` does, must start at a joiner's first block. The courier's short cut by height fails below that block, and it falls back on single searches.
