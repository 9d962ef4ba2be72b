# Checks that can fail

Check 1.11 says that a payment refused as final never takes effect. It had a test, and the test passed: it wrote a final refusal into a real
record, and the check failed. But no load client ever wrote one. So when a real node refused a payment with code 32 and then saved it, the audit was clean.

## How to know that there is no other

| Way | Verdict |
|---|---|
| Search the source for a writer of each field | It finds a field that nothing sets, but not a value that nothing gives it, and takes a reader for a writer. Not built |
| Doctor the record of a fresh run in the end-to-end tests | The doctorings need a refunded transfer and the like, which a run has nearly always. And a clean run has no refusal either, so 1.11 would have passed again. Not built |
| Plant a bug for every check | The best evidence, at two minutes a check. Most checks guard what CometBFT or ibc-go does, where we have no line to spoil. Kept for a few |
| Allow a doctoring only the entries that real records have | Chosen. It runs in the unit tests, in seconds |

The rule is that the fields set in each entry of a doctored record, and the cases that they name, must occur together in one entry of a real one.
When it was first switched on, **25 doctorings broke it.** Most lacked only a specimen, since neither of the two had a single fault. A troubled run and a broken one
brought that down to four, all about refusals. Neither kind of node would give a non-zero code in a small run, so the specimen for those is of a planted bug.
With it, 16 payments fail 1.11 and 6.5 in a record that nobody touched.

Two things turned out to be like 1.11:

- **An operator's step**, which 2.2 and 4.7 looked for. Nothing ever wrote one, because a rehearsal has no operator. It is gone, and those checks fail in other ways.
- **A payment signed again** (`Replaces`), which half of 1.8 rests on. Wallets now do sign again after a refusal.

The rule does not show that the recorder still writes today what it wrote into a specimen. For most evidence its absence fails every run. For refusals, `make planted` does.

## The new checks against the old code

| Run | At 52c7aee | Now |
|---|---|---|
| `second-thoughts` | 6.3: `old2`, shed at 58, was seated again at 100, and the chain stalled for good | Passes |
| `stale-set` | 6.2: L = 118 named the launch set, though the hub had queued another before the approval at 99 | Passes |
| `evidence-twice` | 6.1: block 58 repeated the evidence of block 55 | |

We had expected `second-thoughts` to fail 6.2 too. It cannot: the stall comes before any L, and its approvals do not reliably fall between an epoch and the
handoff. `stale-set` was written for that. In both runs **no other check failed**. The stall was even excused, as a quorum that faults had taken.

## Choices

- **The hub's queue** shows in no block until a channel is open, and is then deleted. Asking for it at the end, at an old height, needs a hub that is still there.
  Working it out from the numbers of later packets needs the epoch's length on trust. So the observer takes a proof after every block of the hub.
- **Who was shed** could be read from the module's events. But a module that forgets who is shed may forget to say so. The audit takes whoever left the set during a plan,
  unless the source is shown to have dropped it.
- **Kept history** is judged by the blocks that a node serves, not by the oldest height that it states. A node that has healed can hold two stretches with a gap between them.
- **5.2's cap on shedding** had been asked of every set. With 6.3 that leaves no right answer once the hub gives a shed validator more power: it must stay out, and is over the cap.
  The cap is now asked whenever someone is newly shed.

## A wrong guess

6.1 first dated a block by the median of all the votes in its last commit. CometBFT 0.38.27 counts only those for the block, and also accepts the older rule, by which
the hub's release still goes. `rough.toml` failed on one block of 325, and a hub of equal validators on every block. The check now accepts exactly those two times.
