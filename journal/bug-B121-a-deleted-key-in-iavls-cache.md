# B121. Two causes for which the democracy consumer's test failed (U56, U70, U71)

**Found by** [the checks of 0.4.0](release-0.4.0.md), and the second cause by the search for the first.

## One node computed another `LastResultsHash`

**How it showed.** One of five nodes of ICS's unmodified consumer stopped before the adoption. Its app hash was that of the others, since CometBFT compares that first.

**Cause.** It is a race in IAVL before 1.2.7, whose changelog has it as #1142. ICS's daemons have 1.2.2, and `linkd` has 1.2.6.

1. A commit takes a deleted key out of the cache of IAVL's index, and only later writes its batch.
2. gRPC's queries take no lock against a commit. One that asks for the key between the two reads it from the disk, and caches it again.
3. Blocks read the same cache, so on that node the key exists from then on.

Hermes asks one node, by gRPC, for exactly the keys that acknowledgements delete. If it then delivers one of those twice, that node runs it again and the others do nothing. A second acknowledgement of a success writes nothing, so only the results differ.

**Shown** on the unmodified daemon, on the practice network, with a client that asked Hermes's `UnreceivedAcks` in a loop:

| IAVL's index on that node | Runs | With deleted commitments that it still found |
|---|---|---|
| On | 4 | 2 |
| Off | 4 | 0 |

In one of the two we delivered such an acknowledgement again. That node alone stopped, with `wrong Block.Header.LastResultsHash`. The first failure's homes are gone, so this is the same symptom by a sufficient cause.

**Wrong guess.** That gas differed after a restart, or for a transaction that fails before its gas meter is set. No node restarts before the adoption.

**Fix.** The practice networks turn the index off on the unmodified nodes that Hermes asks. The old validators keep theirs, so the adoption still meets one. Rehearsals already had it off, and [so has any chain with the module](bug-V36-the-next-blocks-values.md).
To raise IAVL in ICS's daemons would have made them no longer the released ones.

**For operators.** Any chain's node on such an IAVL can stop in this way, or refund a failed transfer twice in its own state. The flaw is not ours, and `iavl-disable-fastnode = true` avoids it.

## Hermes gave up on the last acknowledgements

**How it showed.** Both runs that we let finish, two at a time on three crowded cores, waited out their ten minutes with 41 and 53 packets unacknowledged.

**Cause.** It is [K13](bug-K13-hermes-alone.md). These networks still ran Hermes with `clear_interval = 10`, though the manual says otherwise. Its worker was 200 blocks behind the provider, looked for acknowledgements at the height that it had reached, and ended as idle after 50 blocks.

**Fix.** They run it as the manual prescribes, with the loop that asks it to clear. Both runs since, under a like load, passed.

## Hermes had not started

`TestIncumbentConsumerLeavesAProviderThatIsGone` once stopped the chain's nodes before Hermes had subscribed, and Hermes never tries again. `practice.sh up` now returns only once Hermes says that it has started. We did not reproduce that failure. The test passed its one run since.

## Also mended

- A test took addresses on which an interrupted one had left a node. It now takes only those whose ports are free.
- `practice.sh down` failed if a node ended by itself, as at a halt height, between the look at it and the signal. That was found by reading.

**Tests.** The two incumbents' tests themselves. No new test holds the index off.
