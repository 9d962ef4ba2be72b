# A review of the code that holds money

One reading of `handoff/`, `x/changeover/`, `node/` and `courier/`, against the design and the source of CometBFT and
ICS, looking for outside input that does harm. Each bug under "Fixed" has a test that failed before its fix. The
machine was busy throughout.

## Fixed

**One lying peer could make a healthy node throw its state away.** A node refetches when every peer that is ahead says
that it has pruned the next block, and an RPC server proves that the block exists. But while a node executes a block,
its honest peers' connections wait on the consensus lock, and their reports go stale. A liar that sends no votes is
then the only peer heard, and the proof is easy: it is the block being executed. One block of 15 s was enough. Now a
node that holds the next block never refetches, and one that has only just got its proof waits to be advised again,
which costs a node that really is stranded 3 s. That second rule is for a block that is only just made; it comes from
reading, and no test hits that race. `TestOneLiarCannotMakeANodeGiveUpItsState`.

**Old evidence stopped a joining node for good, if the chain then stalled.** We knew that consensus stops when a block
carries evidence from below a still-filling archive, and had trusted the restart of a node that is 50 blocks behind.
Three blocks behind a stalled chain, which may be waiting for that very node, it sat for the test's two minutes.

| Option | |
|---|---|
| Have consensus wait in the evidence check | The check cannot tell a decided block from a proposal. One proposer's made-up evidence would hold up every filling node. |
| Restart at once | By CometBFT's source, a node at the tip replays its log, meets the same block, and panics outside any recovery. Not run. |
| **Stop the consensus reactor, fill the archive, then restart** | Chosen. Only a quorum can set it off, and no other failure of consensus does. |

So consensus still stops, and comes back by itself. `TestAJoinerOutlivesOldEvidenceThatComesBeforeItsArchive`.

**Any peer could make any node allocate gigabytes.** The archive counted a message's outer lists before decoding it,
but not the eight lists inside them, and it decodes a response before it knows whether one was asked for. 2 MiB of
empty items allocated from 88 MB to 417 MB, and a message may be 24 MiB. A fixed limit could refuse a true block with
large evidence, so the limit is one item for every 32 bytes of the message. `TestNoMessageDecodesToManyTimesItsSize`.

**A peer could hide a packet from a joining node's relayers.** A send's commitment proves its data and not its place.
A liar could file it in another transaction that the node had indexed, in a block whose results the node had, or at a
height with no header. The archive counted it as held, and no search showed its event. The first is now served from the
archive's own copy; the other two are not taken, so the next peer is asked.
`TestAPeerCannotFileASendWhereNoRelayerFindsIt`.

**One validator could turn shedding off.** The allowance was a share of what staking offered as the plan passed.
Governance ends a block before staking does, so a validator that unbonded in that block was still listed, with no power.
The set was unusable and the allowance 0, for the life of the plan. It is now a share of the seated set.
`TestAValidatorWhoLeavesAsThePlanPassesCannotTurnSheddingOff`.

**The hub's launch genesis had no fuzz test**, though whoever registers a consumer chooses much of it. `FuzzLaunch`.

## Open, from reading alone

- Heartbeats share the stock mempool, which ignores priority. A backlog longer than a heartbeat's life, or a full
  mempool, keeps the gate shut. That costs time only, but whoever can fill the mempool can delay a changeover.
- A node whose archive is filling drops an honest peer that gossips old evidence, until that is committed.
- A joining node takes the evidence parameters from an RPC server, and no header's hash covers them. Stock state sync
  does the same; ours also size the archive's window.
- A false snapshot is found out only once it is all on disk, and the liar chooses its size, up to `max_snapshot_chunks`.
- A courier looks for evidence only in blocks that its endpoint has not pruned. The archive keeps it longer, but no
  route serves it. With no courier running for that long, a hub validator's double-sign goes unpunished.
- A plan names the hub or nothing: the chain's own staking is a source, but not yet one that a plan can name.

Nothing was found by which a transaction, a hub packet or evidence fails a block or makes execution differ between
nodes. No double-sign was found beyond the limits that the guard's own documents state.

## Fuzzing

Every target ran for 5 s, and the product's again for 25 s; none failed. The first round proved little: several targets
ran under ten inputs, apparently because Go spends up to a minute shrinking each new one. Short runs need
`-fuzzminimizetime 1x`. Even so the module's two targets ran only about 500 inputs each, since each makes a block.
