# Both kinds of node, checked after the fixes

The fixes for wrong answers, the split into two kinds of node, the hardening against strangers and the new layout were all made close together. This is what was then run, and what it found.
Every figure is from one run. "4 cores" and "8 cores" are virtual machines that had one rehearsal at a time. "32 cores" is one machine that often had other work.

## Scenarios and seeds, at 749bdb7

| What | Where | Result |
|---|---|---|
| `demo`, `attrition`, `never-ready`, `vanishing`, `late-links`, `there-and-back`, `orphans`, `evidence-twice` and `second-thoughts`, on fast nodes and on standard ones | 4 cores | All 18 passed |
| `hermes-alone`, `forty-links` and the 19 other small scenarios | 4 cores; 8 for `forty-links` | All passed |
| `rough`, with a tenth of the load from wallets that never resend | 32 cores | Passed on fast nodes and on standard ones; the slowest payments waited 12.0 s and 13.3 s |
| `state-race`, at c4b6d59 | 32 cores, alone | Passed. All were ready in 66 s, and the slowest 1% waited 1.42 s during the sync, against 1.54 s before it. |
| Fast nodes: seeds 1001001 to 1001050, and 880120 | 4 cores; 8 with strangers or sentries | **One failed**, and 50 passed |
| Standard nodes: seeds 301 to 325, and 1002001 to 1002025 | The same | All 50 passed |
| Mixed: seeds 401 to 425, and 1003001 to 1003025 | The same | All 50 passed |

**Seed 1001006** runs three handoffs to lists, so 46 processes, with blocks every 200 ms. It kept its four cores busy throughout, a relayer's rounds grew to 40 s, and four packets failed check 3.8.
The same binaries passed it on 32 cores. Nothing was changed for it. One of that relayer's requests timed out, and we have not ruled out that a held answer to a broadcast added to the delay.

Seeds that failed on the way:

| Seeds | Why | What was done |
|---|---|---|
| 1000008, 1000206, 1000208, 1000209, 1000304 | The rehearsal ran out of file descriptors under attack | Strangers now keep within them. 1000208 and 1000209 then stalled on 4 cores, which they saturate, and passed on 8. |
| 1000101 | It stalled and ran out of memory under attack | [The RPC's budgets](attacking-our-own-nodes.md) |
| 1000007 | One attack never reached a node | Strangers wait for a busy node to read it |
| 1000301 | Retired nodes were left with no peers. In a later run a joiner stalled for 30 s in block sync. | [The layout](failed-rehearsals.md); the same entry has two ways to lose a request, though the log cannot show that either was the cause |

Each of these has passed since.

The interop tests passed on fast nodes and on standard ones, at c4b6d59.

## Strangers

`strangers.toml` on 32 cores, at 749bdb7. The aim is that blocks under attack are within 1.5 times as far apart as before it.

| Nodes | Median between blocks: before, under attack | Slowest payment across the switch | Slowest later, when the whole new set is killed |
|---|---|---|---|
| Standard | 1.18 s, 1.18 s | 4.9 s | 9.2 s |
| Fast | 1.11 s, 1.14 s | 2.1 s | 7.6 s |
| Mixed | 1.11 s, 1.17 s | 2.9 s | 12.6 s |

Its 56 processes [only just fit on 8 cores](attacking-our-own-nodes.md#where-it-stands), and with mixed nodes did not.

## Wallets

Stock CosmJS against single nodes, in `rough.toml`. [Interop](../lab/interop/README.md#wallets-that-use-one-node) says what "stock" is.

| Nodes | Saved | Threw, and was saved | Threw in all |
|---|---|---|---|
| Stock handlers | 3,490 | 8 | 42 |
| Fast | 3,307 | 8 | 137 |
| Standard | 3,411 | 8 | 160 |

The eight are the same each time: the wallets of two nodes that are killed. Ours throw more often on payments that are never saved, which costs nobody money. We did not sort those by cause.

[The fifth review's](internal-review-5.md) recorder was run again at c4b6d59: five scenarios on each kind of network, and 32,146 payments that got a yes. **All 15 runs kept every promise that it checks.** No poll got an error
for a payment that was saved, and fast nodes lost no yes. Standard and mixed networks lost 56, which their page allows. The stalest answer to a query was 14.7 s old, and named its height.

## The highest rate on standard nodes

`lab/bench/scale/one-machine.toml`: two validators hand over to two, on 32 cores, with our store. More validators, or distance, would lower it.

| Payments a second | Slowest across the switch | Cores a validator | |
|---|---|---|---|
| 400 | 22.3 s | 0.65 | Passed, while other work overloaded the machine |
| 800 | 1.7 s | 1.35 | Passed |
| **1,200** | **1.9 s** | 1.91 | Passed |
| 1,600 | 82.7 s | 2.21 | **Failed**, beside the next run. It saved 1,135 a second. |
| 2,200 | 124.3 s | | **Failed** |

Blocks still came every second at 1,600, so it is admission that falls behind. On a stock mempool a wallet must wait for each answer before it sends the next, and the load's busiest account sends over a tenth of all payments.
That is our guess at the limit, and it would also explain the first row. We did not profile it.

## The race detector

The end-to-end tests were run with the tool, the laboratory and the chain's daemons built with `-race`. Its 542 reports came to three races.

| Race | What was done |
|---|---|
| The node set the SDK's telemetry up after queries had begun | It does so first |
| A fast node began a query while a block replaced BaseApp's states | A lock covers that moment alone (`node/fast/query.go`). One for the whole query would have let any client hold up a block. |
| On stock IAVL, a block writes nil over a node's nil pointers while the fast mempool reads them | Nothing. It is inside IAVL, changes no value, and meets any gRPC query on a stock node too. |

With those mends, the handoff tests on each kind of node and the adoption test were run again under `-race`. They passed, and only the third race was reported. That one [has since been removed](closing-the-sixth-review.md#the-race-in-stock-iavl).

The first run also failed the adoption test, for two reasons that had nothing to do with races. A daemon without the fast parts refused an `app.toml` that turned them all off. And since the split, **no node with a remote signer could start**,
because CometBFT was given the signer's address too. No unit test had started a whole node with one.
