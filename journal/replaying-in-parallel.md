# Replaying a million payments in parallel

**Problem.** Auditing 97,000 payments took 336 s. Nearly all of it is check 1.9, which runs every block again on one thread, with the SDK's execution and stock IAVL.
Reading the record is small beside that: 8.5 s for 501,000 payments. The check matters more now that fast nodes execute payments on plain integers.

**The floor.** With no shortcut a payment costs about 1,000 µs of CPU. A million in two minutes therefore needs nine cores or more, and no serial stage over about 100 µs.

| Option | |
|---|---|
| Verify signatures with libsecp256k1, ahead of the blocks | They are a quarter of executing, so the rest is still far too slow. It is also one of the shortcuts to be checked. Not built. |
| Replay ranges from the nodes' checkpoints | Those are pruned, are not in the record, and are in the format of the store under test. Each range would need its own IAVL of the whole state. Not built. |
| Replay a sample of blocks | Catches less, and still needs their states. Not built. |
| Guess the states with the shortcuts, and check each guess | Built, in `lab/rehearsal/replay` |

A scout with every shortcut runs ahead on a B-tree with no hashes, which it clones before each block. Workers with no shortcut run each block on its clone.
Their writes go to stock IAVL in order, with the trees side by side. The results, events and app hashes that the audit sees are all from the workers and IAVL.

The first guess is a copy of IAVL. A block is taken from a worker only if it made the same writes as the scout, so by induction every guess that is used is the true state.
At the first difference the replay goes on serially. A wrong scout costs time, and cannot change a verdict.

## Figures

One run each, on 4 cores of a machine whose load average was 60 to 90.

| | Payments | Whole audit | For each payment |
|---|---|---|---|
| f060093, as measured earlier | 97,000 | 336 s | 3,500 µs |
| Now | 501,000 | 177 s, and about 12 GB | 350 µs |

In a 15 s profile the workers had 54% of the CPU, IAVL 18%, the collector 14% and the scout 10%.
IAVL is three busy trees, each written serially, so it should bound a large machine at about four times this speed. **That is an estimate: a million payments have not been timed on many cores.**

## What failed

The first build passed a whole rehearsal while running nothing in parallel. Larkspur put its own multistore back after the options, so every guess failed and the serial path took over.
The test now counts the blocks that workers ran, and a replay that falls back says so.

## What is left

- Stock IAVL builds genesis on one thread, in memory. So a state of over 1 GB, such as `surge.toml`'s, is replayed only with `--replay always`.
- A team's own daemon, the CosmWasm chain and a run with `--binaries` are replayed in that program, serially.
