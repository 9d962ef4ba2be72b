# Changing hands on the SDK's own start command

Until 0.3.0 (7b375c02) a chain had to replace its node with 77,000 lines of ours, which read CometBFT's private fields. Of 15 large
chains, 11 fork the SDK and 5 fork CometBFT, so most could not. In an internal review, a 132-line side program took a real chain through
a handoff on its own `start`. That showed that the only thing a handoff needs of a node is heartbeats and notices.

So that logic is now package `x/changeover/ready`, behind an interface of eight methods. Our nodes implement it from their parts, and
a stock node from CometBFT's RPC. The nodes' own copy is gone.

## Remote signers

`start` hides its connection to the signer, and a heartbeat needs [a grant](remote-signers.md) from it.

| Option | Why not, or why |
|---|---|
| An operator registers a heartbeat key on the chain | It changes consensus, and shows nothing of the signer. |
| A second listener, which the signer dials too (the prototype) | It is outside the path of votes, which is its one merit. But it proves a connection that no vote will take. It cannot see the signer's last height, so it races each vote, and tmkms hangs up and logs a regression when it loses. CometBFT's own signer dials only one address. |
| A relay built from CometBFT's two endpoints | It decodes each message, so a fork's extra fields would be lost in the side program. A lost signer would reach the node as a signer's error, which is not retried. |
| **A relay of bytes** | It needs no change to the signer in the daemon. It sees each height that the node signs at, so it never asks below one, or twice at one. A grant proves the very path of the votes. |

The relay listens for the signer only while the node is connected to it, and hangs up on one side when the other does. So each side
sees what it would see with nothing between them. The cost is that the side program, with a remote signer, is in the path of votes.

A wrong guess: we expected a stock node whose signer has gone to go on following, and the sender to have to notice. It does not.
CometBFT asks for the public key after each block, with 50 retries, and stands still meanwhile.

## Full mempools

CometBFT refuses a transaction before the application sees it once its mempool is full, and proposes in order of arrival. A new
validator proposes nothing, so its heartbeat must cross full mempools to reach one who does.

| Option | Why not, or why |
|---|---|
| Hand heartbeats to the node's own proposer | It helps only those who propose already. |
| Send them to proposers through an ABCI query | Validators serve no RPC. |
| A reactor of our own, as our nodes have | `start` takes none. |
| **Keep the mempool from filling** | The application refuses other transactions 500 places early. Heartbeats then travel as any transaction does, and each proposer puts them first. |

The application learns the mempool's size by counting what it accepts, from one commit to the next, since CometBFT rechecks all of it after each block.
Tracking each transaction would be exact with recheck off too, but one that CometBFT dropped unseen would take a place for good. The count can only err low.

A side program is outside the application, and can do none of this. So a daemon with its own `start` wraps its creator in `daemon.WithRoom`. The wiring could not, since it is not told the mempool's size. The wrapper answers one query, by which the doctor knows of it.

## Leaving

A stop used to stay 40 s at most, which blocks of 15 s outlasted: two clean stops of four then stalled the chain. It now stays
for as long as the chain says `must_stay` and blocks come, and logs an error if it gives up in a stall. The stop's total limit of 110 s went with that.

That let a stay outlast its notice, which lapses after 16 blocks and a minute if its sender still signs. Two that stayed could lapse together, each then seem free, and both stop before their new notices landed.
A stop now ends only while a notice stands, or none is taken. `TestAStopWhoseNoticeHasLapsedStaysUntilANewOneStands` shows it with blocks of 15 s. A longer lapse would have changed consensus, and only moved the bound.

A stock set can commit L before the new set has it. So an outgoing stock node stays from the swap until `may_leave`, with no limit: a stall is just when it is needed.

`leave` cannot sign a notice itself: the running sender's next heartbeat would undo it, and a remote signer answers only the node. It writes a
file that the sender reads after each block. A file that was there at the sender's start does not count, so a restart takes the notice back.

## What late relayers need

The review found that new stock nodes lack the set that a late client trusts, and that a node refuses L once it has pruned. A client
that cannot cross expires, and only governance can replace it. L cannot be made again, so it should not rest on one full node's disk.

| Option | Why not, or why |
|---|---|
| Couriers store sets and L | It helps only the courier that was there, which has updated its clients already. |
| The module stores each set whole | With 150 validators whose stake moves in every block, that is about 7 kB a block, or 2 GB in three weeks of 6 s blocks (calculated). |
| **It stores what each change undoes,** and the whole set once in 1,024 heights | A block that changes nothing costs nothing. A query undoes at most 1,024 records. It names the set's hash, so an answer is never wrong, and the module need not know how far back it can answer. |
| The module builds L's commit itself | ABCI shows it neither the header nor the signatures. |
| The sender submits L, free of fees | It needs no courier. But a stranger could have 150 signatures checked for nothing, again and again, and every mempool would need a new kind of free transaction. |
| **Anyone submits L, and pays** | The module knows L's hash and its set. A fuller commit replaces a thinner one, since a client with a trust level of 2/3 may need more than a bare quorum. |

This does not remove the full node. Packets' events are in no state, and a client whose set has drifted too far before L, or after it, needs other headers too.

## Two crashes that rehearsals found

- The sender's goroutines outlived its stop, and one read the block store after the SDK had closed it. The stop now waits for them.
- In a set of all three kinds, a stock node failed its first block after state sync, with `ConsensusParams not found`. Our nodes
  gossip transactions to every peer, while CometBFT's wait until a peer has a height. The SDK checked one on the empty state, and its inter-block
  cache kept the answer across the restore. Any client of the RPC could do the same. Package `daemon` now refuses transactions until that first commit.
  Our nodes now wait for a peer's height too, in the pool, for heartbeats and when they resend, since an unmodified sentry has no such guard.
  `TestAnUnmodifiedNodeJoinsByStateSyncWhileOurNodeHasTransactions` failed before, with that panic.

## Rehearsals

Each ran once with `chain.node = "stock"`, on a machine that other work shared. All passed their audits. "Light" is 1 MB of state,
1,000 accounts and 10 payments a second, with `chain.full_node`.

| Scenario | Cores, and the host's steal | Slowest payment before the plan | Across the switch | Blocks |
|---|---|---|---|---|
| `demo.toml`, unchanged | 10, 24% | 1.49 s | 2.43 s | 1.0 s |
| `attrition.toml`, light | 4, 11% | 2.45 s | 4.75 s | 0.6 s |
| `there-and-back.toml`, light | 6, 9% | 0.96 s | 3.08 s | 0.3 s |
| `late-links.toml`, light, with relayers 1,500 blocks behind | 10, 9% | 1.08 s | 1.97 s | 0.1 s |
| The same, with its own 5,000 | 10, 10% | 0.78 s | 2.45 s | 0.05 s |

So only the demo's slowest payment was within a block of the slowest before. The others were not traced.

They ran again later, once each, on three crowded cores, with the light load. "Wanting" is the share of a validator's threads' time that was spent waiting for a core. A small set has two old and two new validators, and blocks of 1 s.

| Scenario | Steal, and wanting | Slowest before | Across | Blocks | Audit |
|---|---|---|---|---|---|
| `demo.toml`, small, one link, no full node | 10%, 35% | 1.16 s | 1.24 s | 1.0 s | Passed |
| The same with three and three, of all three kinds | 4%, 29% | 1.12 s | 1.45 s | 1.0 s | Passed |
| `there-and-back.toml`, small, with a relayer 20 blocks behind | 26%, 50% | 1.37 s | 1.62 s | 1.0 s | Passed |
| The same, with no full node | 17%, 42% | 1.17 s | 1.45 s | 1.0 s | Failed 5.4: no node served the way across all three handoffs |
| `demo.toml` | 8%, 72% | 1.81 s | 4.86 s | 1.1 s | Passed |
| The same with all three kinds, one link, no full node | 11%, 59% | 1.43 s | 3.90 s | 1.0 s | Passed |
| `there-and-back.toml` | 8%, 84% | 1.54 s | 9.72 s | 0.4 s | Passed |
| `attrition.toml`, one link | 6%, 81% | 5.33 s | 8.79 s | 0.8 s | Passed |
| `late-links.toml`, with two watchers, and relayers 400 blocks behind | 15%, 84% | 4.06 s | 5.66 s | 0.3 s | Passed |

So the handoff cost less than a block wherever the cores carried the nodes, and more wherever they did not. In both full-sized demos the slowest payment came before L, while the joiners shared those cores.
Most of the slow ones were in a block after about 1.6 s, and their wallets saw that one to two seconds later.

What failed on the way:

- On four crowded cores the demo broke promise 4 twice, with waits of 49 and 83 s, and `there-and-back.toml` at its full load was abandoned. In the
  second demo the nodes wanted a core 79% of the time. A stock validator took 0.57 cores in the run that passed, and there are nine.
- In `attrition.toml` the new nodes are cut off as they start, and CometBFT exits if state sync can reach no RPC server. The laboratory now restarts them, as a supervisor would.
- The audit wanted the full node to have pruned too, and failed the first three light runs for that alone. Their records were audited again once that was mended.
- No courier sent L at first. The module's "not kept" reached it as the code of an unknown query, and it took the chain for an older release.

The tests of remote signers also passed with tmkms 0.15.0 (softsign), which logged no refusal. **Not tried:** Horcrux, hardware keys, and the systemd unit under systemd.
