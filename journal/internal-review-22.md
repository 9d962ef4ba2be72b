# The twenty-second internal review: the promises, from outside

A reviewer who wrote none of the code since 1f619321 recorded what clients sent and got back while nodes failed under load, and judged the records.
**No transaction that got code 0 was lost, and no answer was shown to be wrong. Two things broke, and both are mended:** a good broadcast could get an HTTP error, and a follower won its seat back on an old heartbeat.

## Every run

A is b4ffadc4. B is A with the changes of ec5f5342 and 811e7bcd. C is fbc2560f. No seed, limit or load was changed between runs. The machine's load average was 60 to 250.
*Full* is a mempool of 300, or of 600 for `full-mempools`. Yeses are the checker's own. The slowest wait is in seconds, for the checker's wallets and for the rehearsal's, and mostly spans a stall that the scenario makes.

| Code | Scenario | Nodes | Cores | Yeses | Lost | Slowest | Verdict |
|---|---|---|---|---|---|---|---|
| A | `one-copy-left`, full, twice; `stalls-and-repairs` | Each kind | 4 | 0 | | | **All three [failed](#a-good-broadcast-got-an-http-error),** though their audits passed. Two more were stopped as they began. |
| B | `one-copy-left`, full | Fast | 4 | 3,262 | 0 | 23.1, 26.9 | Passed |
| B | `one-copy-left`, full | Standard | 4 | 3,856 | 0 | 31.0, 34.2 | Passed |
| B | `stalls-and-repairs` | Mixed | 4 | 3,001 | 0 | 21.5, 21.6 | Passed |
| B | `old-disks` | Fast | 4 | 3,780 | 0 | 1.5, 1.5 | Passed |
| B | `following` | Mixed | 4 | 6,082 | 0 | 13.5, 15.5 | The checker passed. **The audit [failed 5.6](#a-seat-came-back-on-an-old-heartbeat).** |
| B | `faults-at-peak` | Fast | 8 | 2,915 | 0 | 9.9, 19.6 | Every promise held. **It failed, since the load's wallets ran up to 1.3 s late.** |
| B | Outside: `full-mempools`, full | Standard | 4, shared | 1,362 | 0 | 43.3, 49.9 | Every promise held. **It failed, since the wallets ran up to 0.9 s late.** |
| B | Outside: `orphans` | Fast | 4, shared | 965 | 0 | The load's 38.3 | The audit passed. **The checker [failed](#refunded-before-its-deadline).** |
| C | `following` | Mixed | 4 | 6,175 | 0 | 12.2, 13.6 | **Failed 1.9,** since the replay's binary had not been rebuilt with the mend. The same record passes with the right one. |
| C | `following` | Mixed | 4 | 5,842 | 0 | 13.2, 15.0 | Passed |
| C | Outside: `orphans` | Fast | 8 | 1,691 | 0 | 33.6, 34.9 | Passed |
| C | `one-copy-left`, full | Fast | 4 | 3,411 | 0 | 22.8, 23.9 | Passed |
| C | Outside: `full-mempools`, full | Standard | 4 | 1,942 | 0 | 18.3, 21.0 | Passed |
| C | `faults-at-peak` | Fast | 12 | 2,933 | 0 | 8.0, 14.2 | Passed |

*Shared* cores also ran the reviewer's builds and tests, which was a mistake. Those two runs and `faults-at-peak` were repeated once each, with more CPU and no mend of their own.
A change to `node/internal/fair` came after C, and is in none of these runs.

| | Promises |
|---|---|
| Held | Code 0 survives a wiped or vanished node, and a whole set's crash (6.6). **Around a handoff it now survives the death of the whole old set:** `orphans` lost no async yes, where [it had lost 39 and 20](internal-review-21.md). A code is final, and what was "not kept" never ran, with full mempools on both kinds of node (6.5, 1.11). Results, lookups, searches and balances were true and fresh, also after old, empty and damaged disks (1.7, 5.1). With bundled votes and trees written during them, there was no fork or double vote, and stock IAVL replayed to the same roots (1.3, 1.9, 1.10). No payment waited 60 s (4.1). |
| Broke, and mended | Wallets change nothing. A follower's seat needs a heartbeat (5.6). |
| Only touched | The 8 s that a payment may wait to get in, and its keeping its place, were not timed. Nothing shows that an address used up its 1,000 refusals. Which broadcasts skipped net/http is not in the record. |
| Unchecked | Standard nodes at peak traffic, and faults above 2,000 a second. A followed chain's fork or halt (5.7). The command `rollback` under load: the fault of that name restores an old disk, and only the command's own new test was run. Other incumbents, payroll and key rotation. Power cuts, sentries, strangers, liars, remote signers, contracts, the EVM, later SDKs, and more than one machine. |

## A good broadcast got an HTTP error

In all three first runs the checker's first transaction, a large one sent through the gateway, got plain text for an answer, so nothing was recorded. The audits passed, as the load's wallets send again.
[Another reviewer](internal-review-22-votes.md) had just found that a connection's first ordinary request got status 400 after ten seconds of plain broadcasts. With that mend (ec5f5342), every later run funded its wallets.

## A seat came back on an old heartbeat

A validator's last heartbeat named height 53. It was killed at 59, lost its seat at 71, and had one again at 76, with no heartbeat between. It was running again by then, but the chain could not know that.
A heartbeat counts for 20 s by default, and a suspension lasted one step, which was 3 s. The default step of an hour outlasts any heartbeat, and the seat is at most one step's power.
A suspension now also lasts for as long as the only heartbeat is from before it (fbc2560f). `TestAHeartbeatFromBeforeAnAbsenceWinsNoSeatBack` failed before. `handoff/spec/follow.pml` does not have this rule.

## "Refunded before its deadline"

[An earlier run](a-holder-that-stays.md) had this once, and its record was lost. Here it came again, among 212 complaints about packets, 650 "lost" payments and 199 wrong balances.
**The checker was behind.** It read commits 10 to 20 s late, and no block after 80 of 259. Its rule wants a block past the deadline that *it has itself read* within 2 s of reading the refund.

- All 965 transactions that it had a yes for on this chain are in the blocks that the rehearsal's observer recorded.
- The other chains made 125 refunds. Six were on an ordered channel, which the rule exempts. For 114, the checker had itself read a signed header past the deadline in time. For the other five, the block after that header is dated 4 to 14 s before the refund was seen. The audit's 3.5 passed too.
- Its balances after block 80 were not judged by other means.

So give that checker eight cores for `orphans`. The earlier case fits this, and cannot be shown to be the same.

## Faults at peak traffic

`faults-at-peak` offers 1,000 payments a second, with peaks of 2,000. Nodes crash, pause, are cut off, wiped and rolled back, the old set dies for good at L+2, and the whole new set crashes in a commit.
The two runs saved all of 160,721 and 125,279 payments, and wallets that never resend lost no yes. **The slowest waits were 19.6 and 14.2 s,** far from the 3 s that `surge.toml` aims at with milder faults.
The longest gap between blocks was about 7 s in both. On eight cores, a queue of 12 s also built up before L, once eight nodes were running. That was not profiled.

## Changed tests, judged by reading

| Change | Verdict |
|---|---|
| `TestWhatComesBackWaitsNoLongerThanAnyOther...`, `TestABatchIsNotSplit...` | Stricter. They require the order of admission after a resend in reverse, and at a peer. |
| `TestOnlyTheFirstOfARequestIsANewcomer`; the wait for room, from 5 s to 8 | As strict, about the new rule. The 8 s is the product's, and is documented. |
| `TestAPaymentThatHasWaitedOutItsPredecessor...` | Exact about the new rule, but **that rule promises less:** such a payment used to be held until it got in. It now gets an error after 8 s, never a code, and keeps its age. |
| V13's test | Only its mark is gone |
| `queue-at-the-gate`, from 50 KB to 22 | As strict. A block every 0.42 s gives the capacity that it was written for, and the gate must still be held. |
| `requireLawfulChange`, in the follower's soak | It was changed after it failed, and rightly: it bounded each seat, and so let one operator have two caps. It now bounds each operator's sum. One seat may be larger than before, but only while an operator has two. |
| The followed chain's forged set, its fake, and the hash of an unknown key | As strict. The forgery must now get past the check of the total. The hash is compared with what it must match. |
| The refusal of a wrapped slashing module | Gone with its subject. Its replacement requires each wrapped module's turn in every block. |
| The guides' five steps for incumbents | Each is run by a `TestIncumbent` test, but the list is kept by hand, and CI runs one |
| The incumbents' wallet | New, and sound about loss: after adoption it never resends a yes. It only logs its longest wait. |
| `TestAPlainBroadcastGetsWhatNetHTTPWouldGive...` and `newCaller` | As strict about the answer, and they fail if no call goes the direct way. They no longer say which call does, which is a matter of speed. |
