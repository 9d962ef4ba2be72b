# Who signs each field

**The problem.** Two bugs let a peer with no key keep a chain from restarting: [B100](bug-B100-a-claim-sent-back.md) and [B101](bug-B101-calls-marked-as-lapsed.md). `node/messages.md` had said for two releases that only signed messages can delay a vote. It lists messages, and both bugs were in messages that are signed. One had an unsigned field inside it, and the other a true signature that was made for something else.

**What was done.** [`node/fields.md`](../node/fields.md) lists fields. For each we asked who signs it, what a copy with that field changed does if it comes first, and what an old copy does. A test reads the messages' definitions, and fails on a field that has no row. The survey was by reading. The guard, the hold and the pulses were read whole; for the archive, the swarm and pings it rests on their message types and their existing specifications.

"If it comes first" found the most. Each table that keeps one item for each validator treats equal signatures as equal items, and that is false wherever an unsigned part travels with the signed one.

| Unsigned part | What a first, changed copy did | Now |
|---|---|---|
| A call's `lapsed` | Kept the true call out | The field is gone |
| A call's `noted`, stripped | Nothing: the whole copy replaces it | The same |
| A call's warrant, swapped for another of the same key | Nothing: the later wins | The same |
| A warrant's round, written the other way | Hid that it is a grant | One form |
| A next validator's extension | Kept the true precommit out | Checked |
| A pulse's `by_stranger` | Nothing: an unmarked copy clears it | The same |
| Having the guard's channel | Ended the path by peers' heights | Only chosen peers count |
| [A compact block](compact-blocks.md)'s frame, ids and transactions, added later | | Only a configured peer's is read, each peer has a try of its own, and the result must have the signed hash |

**What is left,** all of it signed, and bounded by the ten minutes that clocks may differ:

- A call says when the latest question that it heard was asked. One validator with a fast clock so makes others' calls look newer than they are. A restarted validator could be shown its own earlier life's calls, and wait 3 s for each. To cap `heard` at the caller's own clock would undo its purpose, which is to hear validators whose clocks are slow.
- A key that has just moved from a file to a remote signer has calls of both kinds. A node that has not heard the old ones lets each hide the new for 5 s.
- A peer that the validator has dialled is chosen by peer exchange, and may be anyone's. That is part of [K8](bug-K8-stock-sentries.md).

None of the three was run.
