# Answering while blocks are slow

**[A review](internal-review-21-consensus.md) took out the claim to be executing,** since it weakened a promise. Commit 0cf6e4cb still has it. The result below was measured with it, and no longer stands.

**The problem.** With 300 ms added to each `fsync`, a healthy chain made a block in 7.6 s, and all its nodes refused 522 of 2,820 queries together. Validators' calls that the block was undecided should have covered that.
But they were made and read on the guard's tick, which waits for consensus's lock, and a validator made none from its precommit until its commit.

| Option | Against it |
|---|---|
| Learn the new pace sooner | The first slow block is always a surprise, and a commit that takes over 3 s is refused at any pace |
| Let locked validators say so for a while | The chain may have decided, and a node that is cut off with them would not know |
| **Say it in the [pulse](never-wait-for-the-dead.md), which waits for no lock, and also while executing the block** | A stock node, which serves without waiting for signatures, may be one block ahead for that long |

Nothing of a block is [served](vouched-height.md) until over two-thirds have executed it. So a third that has not shows that no client of ours has seen it.
At the old set's last block the next set could vouch alone, by its header. So that third must be one of the next set too.

**The result.** The same script, on six standard nodes, had no query refused in 21 blocks of 6 to 8 s. That is one run. The guard's statement and its table are gone.

A node that has fallen seconds behind now goes on taking transactions, until its last block is 8 s overdue. It refuses queries as before.

**What failed.** At first every pulse said whether its height was undecided. A node with a wrong clock then answered, rightly, where a test expects it to refuse. Only a late block's pulses now say so, as only its calls did.

**What is left.** A warrant that a remote signer gave during a stall is no grant, so that validator makes no pulse until the next block. Nodes of the last release hear no pulses, and their calls are no longer heeded. So while a network is being upgraded, a node answers in a stall only if a third of the power runs its own release.
