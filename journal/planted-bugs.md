# Would a rehearsal notice?

A clean audit means little unless a wrong product fails it. `make planted` lays three one-place bugs over the source with
the compiler's overlay, so that no file which a user builds ever holds them, and runs a scenario with and without each.
The tool is built with the bug too: otherwise the audit's replay would only notice that it had a different program.

| Bug | Without it | With it | Caught by |
|---|---|---|---|
| The gate opens at exactly two-thirds | Waiting, clean | Stalled at L | 4.5 |
| Each hub update is applied again after the next | Switched, clean | Switched; the set never reaches the hub's | 5.3 |
| No signing guard | Switched, clean | Two keys sign two precommits for one round | 1.10 |

We had guessed 4.1 for the first and 5.2 for the second. In the second, every set that the chain used happened to be one
that the hub had once committed, so only its staleness showed.

## The second once slipped through

At ce61171 a run with the bug passed. Each of that scenario's changes moved every validator's power, so the bug left the chain exactly one update behind, on sets that
were all the hub's. Check 5.3 asks only for the hub's set at the end of load, so an update that the hub commits after that hides the bug. The scenario had a change every 3 s to
the very end. It now has three, of which the last is well before the load ends. The bug, the check and the test's assertions are unchanged.

## The third was not caught at first

Without the guard, the first run passed. The nodes' own logs showed the double-signs, so the scenario was right and the
rehearsal was blind. The observer hears votes as events, and CometBFT emits one only for a vote that it *accepts*. A
restored node is usually sent its forgotten vote by a peer before it signs again. It then signs the conflicting one, finds
the conflict, and drops it. Nobody else sees that signature, but it exists, and a remote signer or a different order of
messages would have let it out.

| Where to see it | Verdict |
|---|---|
| Search the log for CometBFT's complaint | Says that it happened, with nothing that the audit can verify. |
| Poll the sign-state file | Misses steps. |
| Wrap the signer | The node under test would no longer be the one that users run. |
| Read the consensus log, where a node writes its own votes before acting on them | Chosen: `rehearsal/fleet/signed.go`. |

It is read when a node that may lose its disk is killed, and at the end. Votes in a log that the node itself has set aside
as damaged are still missed.

## Two more, for wallets

A node that answers one payment in sixteen with code 32, and keeps it, fails 1.11 and 6.5. One that says yes to a few payments, and drops them, fails 6.6.
[Why they were added](checks-that-can-fail.md).
