# Crashing a node in its commit

A chain once committed a block that correct nodes could not accept, because most of its validators had been killed after storing a block with evidence and
before committing it. Our rehearsals had killed nodes hundreds of times and not shown it: `kill` comes just after a commit, when a node is
idle, and the dangerous moment lasts a few milliseconds. The verb `crash` has to hit that moment every time, in every daemon.

| Way | Verdict |
|---|---|
| A hook in the node | No. Code that crashes on purpose does not belong in a node that users run. |
| A hook in `larkspurd-rogue` | It would be exact and portable, but could not crash the hub, a linked chain, an earlier version or a team's own daemon. |
| CometBFT's `FAIL_TEST_INDEX` | It counts calls from the process's start, so it must be chosen before anyone knows when the fault is due. |
| Watching the log, and then SIGKILL | A race with a window of milliseconds, lost most often on a busy machine, and silently. |
| **A breakpoint** | Chosen. |

Only the last was built. The tool looks up `BlockExecutor.Commit` in the daemon's symbols, and writes `kill(pid, SIGKILL)` over its first instructions through
`/proc/PID/mem`, which a parent may do without root. The price is that it needs Linux and symbols. The arm64 instructions have not been run.
The proof that it works is CometBFT's own: at its next start the node says `Replay last block using real app`, which the fault test requires.

## A wrong guess

I armed every node as soon as the trigger's height was seen. In the first run of `evidence-twice.toml`, two of the five were still executing that very block, and
died in it. The chain then made no block for 17 s, so the other three got a plain kill, and the old bug did not show. A height is seen when the *quickest* node has
committed it. Each node now gets up to a second to finish that block first. All five then died in the same block, and on the old code the six other nodes
stopped with `evidence was already committed`.
