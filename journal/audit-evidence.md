# What the audit may believe

## The problem

An audit that asks the product what happened passes whenever the product is consistently wrong. The record
had to be something from which a stranger could work everything out, and cheap enough to write at full load.

## The record keeps bytes, not conclusions

Writers save what nodes returned: blocks, results, commits, votes, proofs. Relayers and couriers write no
account of their work; packets and client updates are read out of verified blocks. So Hermes is audited
exactly as our own relayers are, and a lying relayer has no diary to lie in.

The format is one gob stream for each start of a process, cut into checksummed, compressed frames, with a
`write` for each entry. JSON lines and protobuf were not tried: the first would carry every block in base64,
and the second adds a generator to a package that is meant to stand alone. The cost is that only Go reads it.

A frame's length has a checksum of its own. Without one, a flipped bit that makes a length too large looks
like a file torn by SIGKILL, and everything after it is dropped in silence. The test flips each byte in turn.

Measured on the demo (3,532 transactions, 406 blocks on 4 chains), with the machine at a load average of about 160:

| | |
|---|---|
| Load client's file | 2.2 MB, 620 bytes a transaction |
| Observer's file | 4.4 MB |
| Both surveys | 1.4 MB |
| Reading every entry | 0.10 s |
| Reading, verifying signatures, tracing packets | 0.29 s |
| Every check but the replay | 0.06 s |

The replay is nearly all of the audit's time: an earlier demo record took 9.3 s in all. Millions of payments
have not been tried. A plain payment is held in memory as a few hashes and times, but the drain reloads the
whole record each time it asks whether anything is outstanding, which will not do at that size.

## Signatures first, sets second

Each signature is verified once, by its address alone, against every key that the record mentions. A commit
becomes a set of signers, and "is this a quorum of *that* set" is then arithmetic. The same verified commit
answers for its own set (1.2), the retired one (1.3), a client's trusted one (2.5) and double-signs (1.10).
CometBFT's `VerifyCommit` ties a commit to one set by position, so it could not have done that.

## Events are not evidence

Headers cover a result's code, data and gas, but not its events, and events are the only place where a send's
sequence and data appear together. So each use of an event is held against something that is covered: the signed
`MsgTransfer` and its response, the proof in the `MsgRecvPacket`, the escrow's proven balance, the proven channel
end. On the chain that changes hands the replay also compares every event. What remains on trust is a linked
chain's word about *which account* it credited.

## The hub's sets

The launch set comes from a proof against the hub's own header, and updates from the hub's own blocks, on the
channel that the hub is proven to map to this consumer. L is the first header, after the plan, that names such
a set or any key foreign to the old one. The module's `Status` is never read. (A handoff to the very same
keys and powers changes no header. There the chain's own event names the candidate, and the set must still be the source's.)

The first version asked the hub for these proofs only after the drain. A scenario in which the hub leaves for
good would then have failed 1.5 and 5.2 for no fault of the chain's. The proofs that couriers carry are in the
chain's blocks and verify against the same hub headers, so they now serve too.

## Wrong guesses

- That a node which says "ready" at height 0 must be empty. At genesis, that is the tip. It was the one false
  violation in the first complete demo run.
- That dropping a header from the record makes a gap. The audit found the same header, with its quorum, inside a
  relayer's update on another chain, and complained only of the missing body. It was right; the test now drops
  a height that nobody relayed.
- That the report's waits should be of saved payments. In vanishing.toml that gave "slowest 3.88 s" beside 4,268
  payments held by the stall. One that is never saved now counts until the record ends.

## Showing that checks can fail

The tests doctor a real record (624 kB zipped) and not a simulated one, so that the true case has real proofs and
real relayers in it. Rewriting a block in the middle would break every header that other chains hold of it, so
most forgeries add a well-signed block at the tip: a second receipt, a refund after delivery, a skip over L. A
forged block with nothing wrong in it must pass, or the tests would be finding the forger's mistakes. Each case
names the check, a phrase of its evidence, and which other checks may fail with it.

Two things cannot be doctored that way. A client's proven state cannot be changed without the state behind it, so
"parameters changed" (2.2) and "a refused update moved it" (2.6) have no failing case of their own. And the record
outlives the version of Larkspur that made it, so unit tests replay on a playback of the results; the end-to-end
test replays the real application on a doctored genesis.
