# A mempool among strangers

**Problem.** An internal review put anonymous peers on the fast mempool. One kept every heartbeat out for 100 s, by delivering it first, behind its own junk:
the node then asked nobody else. Another, with a funded account, had 67 MB relayed across the network for nothing, by never sending its first sequence number.
Larger bounds would mend neither. So we went through each message as a stranger would, and found more.

| What a stranger did | Why it worked | Now |
|---|---|---|
| Delivered a transaction into a queue of junk | One table said who was bringing each, with no deadline once it had arrived | Each peer has its own requests. The table only puts an offer off, for a time that runs from *that offer*. |
| Offered it, gave it up, and offered it again | The same table | The same |
| Sent a good transaction just before its predecessor | The refusal was remembered, and the honest offer thrown away | Only a listed peer's refusal is remembered, and never one for a gap |
| Filled the list of second tries (read, not run) | All peers shared it | Each peer has its own |
| Sent transactions beyond a gap | They were held and relayed | See below |
| Signed two transactions with two accounts, in opposite orders (read, not run) | Neither account had a gap, so they were never dropped, and no block could take them | See below |
| Forged a receipt, or doubted everything | Neither is signed | Both are heard [only from listed peers](what-a-wallet-is-told.md) |
| Asked for one large transaction again and again (read, not run) | Eight bytes bought megabytes | A peer is sent at most twice the bytes that it was offered |
| Listed half a million hashes in a message (read, not run) | They were looked up under the lock that all peers share | Lists are bounded, and so are a stranger's items each second |
| Earned trust, and then sent what cannot pay (read, not run) | Fees were checked only in a sample | A stranger's are all checked |

A *listed* peer is one that `config.toml` names. The tests in `strangers_test.go` cover the rows that were run, and each failed before.

## No gaps

A busy account's payments reach a node by several peers, and so out of order. That is why the mempool held gaps at all.

| Option | Against it |
|---|---|
| Hold gaps, but do not relay what lies beyond them | Still one room for all strangers to fill, and the two-account cycle remains |
| Check each peer's stream strictly in order, waiting for what another is bringing | The predecessor would arrive behind the transaction that waits for it |
| **Hold no gaps. What is early waits unchecked in its sender's own inbox, and is woken by its predecessor.** | It is decoded twice |

Only the last was built. It removed more than it added: the count of stranded payments, their shedding and their lifetime, the list of gaps that stayed open, and
the rule by which a client might be ahead if its account had moved lately. That rule had also given a yes to payments that were later dropped.

## A wrong guess

At first an offer waited one second for any listed peer. That is also how long a request lives. So when one peer withheld, all the others were asked at the
same moment, and an existing test saw everything fetched twice. It now waits three, so that one more peer can try alone.

## What is left

- A signer can still have transactions relayed and then void them, by spending its balance in the first, or by giving each node a rival. So it can on CometBFT.
- A node with no listed peers tells honest peers from strangers by nothing. An attack costs it 250 ms for each transaction, and some are fetched twice.
- A listed peer can put a transaction off for 3 s.
