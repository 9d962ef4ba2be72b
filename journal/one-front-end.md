# One front end, and custody at two nodes

**Custody and receipts were [deleted after 0.3.0](code-0-means-committed.md).** 7b375c02 has them.

**The problem.** A standard node gave code 0 for what it held in memory, and a code for whatever its application refused. Neither is true for long.
With its peers down it lost three of three accepted payments to a kill, and two to a clean stop (N2). A payment that got code 5 from one node ran later from another (V34).
Each case had been patched with a mechanism of its own: a carry file, a log, a record of failures, a poll of RPC servers, a wait at a stop. The two kinds of node had separate paths,
and gRPC reached them through the node's own JSON-RPC, which lost the caller and the error's type. Six bugs stayed open, each with a proof that it could not be fixed.

Those proofs share a premise: that a refusal, or a failure that leaves the sequence unused, is final. Then a node that has missed blocks must choose between losing a code 0 and reviving a failure, and cannot tell which is which.

**The design** drops the premise.

1. A code is given only when committed state shows that the bytes can never run, and that they have not. State only moves one way, so even a node that is far behind is right.
2. So it is always harmless to offer a transaction again. A node keeps what it has answered for, and offers it until that same test says that it is over. It needs no blocks, index, tombstones or servers for that.
3. Code 0 waits until two nodes do so, or for the block. [The other entry](what-code-0-waits-for.md) measures that.

It is all in `node/internal/mempool`, above an interface of three methods, so it is the same behind either mempool.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Whose receipt counts | A peer that the operator has named | Any peer's: a stranger can say so for nothing, which would make the promise rest on one node again. A validator's signed one: it would show which node is a validator's (N3). |
| Whose request is served | Anyone's, if the mempool admits the transaction | Only a named peer's. But a public node names its sentry, and is not named back. |
| A peer that is full | No receipt, so the client waits for the block. It does take what a named peer already owes. | To store everything unchecked: it might have a higher gas price, and so hold what it will never pass on. |
| A peer that is slow | Two others are asked after 500 ms. Whoever answered last is asked first. | To ask several at once, which multiplies the writes of every transaction |
| An account's earlier transactions | Kept with it, and code 0 waits for all | To trust gossip: one that came from a stock node is on no disk |
| The whole old set leaves | A released validator gives no receipts for ten minutes, and a stop hands on | No code 0 by receipt once `may_leave` is true: that is true for good of every full node |
| What the application refuses after code 0 | Offered for an hour and 100 blocks | For ever: one account, emptied ahead of its transactions, would fill every log. Not at all: a top-up would lose it. |
| `broadcast_tx_async` | Waits for a receipt too | At once: its code 0 looks like any other |
| The pool's own log | Gone. Each node logs only its own clients' transactions and its peers' requests. | Every node logging all that it holds, which wrote each transaction once for each node |

## What went wrong on the way

- The first version gave code 32 if the index had every block and showed neither the bytes nor a rival. A chain that began from an export has every block and not its past, so bytes that had run got a code.
  `TestANodeThatLacksOldBlocksGivesACodeOnlyIfOtherBytesUsedTheSequence` caught it. Now a rival must be found.
- A lookup read a failure from the index, and then saw from the state that the sequence was used, by the same transaction a block later. It gave the failure as final. It now searches again, once the index has that block.
- The search for receipts filtered the list of peers in place. In CometBFT 0.38 that is the switch's own, and a node panicked in `full-mempools`.
- We expected Hermes to suffer from getting an error, and no code 22, for a redundant relay. It logs each as an error, and by its source it then leaves the rest of that batch to its next clearing.
  The runs show no loss of pace. A code would be false, since a block can still run such a transaction and charge its fee.

## Limits

- Code 0 by receipt is lost if both nodes lose their disks, or both vanish without a clean stop, before a block. A named peer that lies counts as lost. `"block"` has no such limit.
- A node with no named peer of ours answers with the block, and so is slower than before for a client that waits for each answer.
- No design can keep a transaction whose signer has used its sequence, or leaves the account empty.
- A sequence that was used by a failure in the ante handler has no event. Other bytes that claim it get `may have been saved`, and not code 32.
- "Its sequence is used" is read from `x/auth`. An application that runs transactions with a sequence that is used could have one given a code, if it is refused at that moment.
- What version 0.1.0 left in `carried-txs` or `pending-txs` is all offered, unless that log says that it was dropped. A node of that version may have given one of them a code.
