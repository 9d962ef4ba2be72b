# B42. Our tools told a validator to leave while the chain needed it

**Found by** an internal review. U9 is the last row.

| How it showed | Cause | Fix |
|---|---|---|
| `leave` let the third of four go, or the first while another was down. No block followed. | `must_stay` means that a few more blocks would help. `leave` read its absence as "not needed". | `needed` says whether those who sign, and have given no notice, lack a quorum without the key. `leave` waits while it does, and says why. |
| The guide's loop ended at once for validators with remote signers | It asked about the spare key in the home, and `may_leave` was true of any key that no set had | `may_leave` takes a key that has had a seat, by the module's former signers or x/slashing's records. `leave` refuses an unknown key. The loop asks the running node for its key. |
| A needed validator gave up after 40 s, where 64 s was promised | The greater of two times, in place of their sum | The sum |
| Two validators were stopped together with their sentries, and neither notice arrived | A node with no seat exited at once | During a plan, a node with an unknown key stays for three blocks, and for three after any leaver last had to stay |
| A stop gave no notice, because one query had failed | It gave up at the first error | It asks again for as long as a notice may take |
| A `leave` outlived its plan, in silence | The sender said nothing while a request stood | That is now its reason for not being counted |
| `sudo leave` under a strict umask gave no notice | The request's file was unreadable | Its mode is set after it is written |
| A key that was struck off for a double-sign logged `may leave` | The log did not ask why | It logs the conviction instead |

One function, `describeLeaving`, now answers for `leave`, `may_leave`, the stop and the loops.

**Why SIGTERM does not wait as `leave` does.** Where no removal can free a validator, it could wait only for the handoff, which may be weeks away. But SIGTERM is also how the only validator restarts, and how a whole set stops for maintenance. Each would make blocks until its supervisor killed it, and the chain would stall then all the same. So the stop gives its notice, goes ahead, and logs `Stopping too soon` with the cause. `leave` is the command that asks.

**Why a needed validator still gives up in a stall.** To restart it may be what ends the stall.

**Why every unknown key stays, and not only a sentry's.** A node cannot tell whose votes it carries. `private_peer_ids` would be a hint, but a sentry works without it.

**Cost.** During a plan, a full node's stop takes three blocks longer. An operator who opted in, never had a seat and opted out is not told `may_leave`. The query has five more fields, and reads the silences on every block. Consensus is unchanged.

**Tests.** `x/changeover/mayleave_test.go`, `x/changeover/ready/leave_test.go`, and six more cases of `TestAStopWaitsForItsNoticeAndNoLonger`.
