# The eighteenth internal review: a third set of testers

Three more internal testers took [the same parts](internal-review-15.md), and began with the fixes that nobody had yet attacked. Others then attacked each new group of fixes. Each bug's entry says who found it.

## What they found at bc4535a

| Tester | Found | Held, in what they ran |
|---|---|---|
| The core | A set too large for its blocks, which ended the chain (M16); two ways for one transaction to stop all others (V40, V42); V41, F31 and F34 | 66 handoffs under random faults, with about 21,000 broadcasts. F29, F30 and J41. G41's stalls ended, but its exact trigger may have been missed |
| Clients and connectors | Two ways for an endpoint to defeat a courier (C39, C40), F32, and the rest of V37 | The rehearsals below. C31, and C34 to C36 |
| The operator's tools | A list cut short by pruning (V39), a packet denied because of T50's fix (T52), T53 to T56, G45 and V45 | About 300 restarts after random steps of an operator, against a reference node. V35 and V36 |

## What the testers of the new fixes found

| Fixes | Made by the fix | Left by it |
|---|---|---|
| Couriers' | C42 and C43, both by C32's | C41, C44 and C45 |
| The module's | | Nothing. M17's stall was first shown on real nodes here |
| The mempools' | V43, by V42's; F35, by F34's; and V41's loses yeses at an upgrade, which its entry records | |
| The guard's | G47, by G46's; and more stalls need an override, which G44's entry records | G46 |
| Storage's | | T58 |

C43, C45 and G47 were then open with no built attempt. C44 and G46 were fixed as they were found, and open in part. Their entries say what has been done since.

## Tests that fixes had changed

Testers judged each. All are as strict as before, but for these.

| Test | Judgement |
|---|---|
| C32's marked test was replaced | **Weaker.** Liars may have five eighths of a day's gas spent early, and not a quarter. The tester found the argument sound that no courier can do better and still serve a real handoff, and calls C32 bounded, not fixed. |
| The laboratory's gateway, after a seed had failed ([U19](bug-U19-liars-outvoted-the-gateway.md)) | It shields couriers from more lies than before. Accepted, since they had had no honest endpoint. |
| `TestALongBatchHoldsUpAWalletOnlyBriefly` | One order of its two has 5 ms more, which is exactly that order's wait. |

## The promises, from outside, at bc4535a

There were 14 rehearsals with the outside checker, and none was repeated: `cut-together`, `long-cut`, `clocks-ahead`, `parted-at-the-last-block`, `brief-cuts-and-churn` and `starved`, each on standard and on fast nodes, and two on mixed ones.
All passed both it and the audit. The oldest state that was served as the latest was 2.96 s old. A standard node that was cut off and then killed lost 12 yeses, which D11 allows.

| | Promises |
|---|---|
| Broke, by that tester's finds | D17, D38, D56, D58 |
| Held in the rehearsals | B1 to B5, B7, B8, 1.1 to 1.11, 2.1 to 2.7, 2.9, 3.1 to 3.8, 4.1 to 4.7, 5.1 to 5.5, 6.1 to 6.3, 6.5, 6.6, 6.8, 6.9, D1 to D16, D21, D22, D28, D33, D36, D41, D45, D55 |
| Held in other runs of real processes | D35, D48 to D50, D52, D62; and in part D20, D29 and D42 |
| Checked only by the project's own tests | D31, D40, D43, D44, D46, D47, D51, D53 |
| Unchecked | B6, 2.8, 6.4, 6.7, D18, D19, D23 to D27, D30, D32, D34, D37, D39, D54, D57, D59 to D61, D63, D64 |

"Held" is of those runs. The other testers' finds broke B5, 1.11, 4.1, 4.4, 6.7, D16, D22, D27, D28 and more, and the known issues stand as broken.

## The promises again, at 2235205

Another tester ran 12 rehearsals, none twice: six on standard nodes, four on fast ones and two on mixed ones. Of the product, only the fixes of F35 and G46 came later.
Eleven passed. **`full-mempools` failed 4.1:** 110 payments waited over 60 s, the slowest 64 s, which fits [V13](bug-V13-full-mempools.md). That run also showed [V46](bug-V46-one-late-block.md), which neither the audit nor the checker flags.
The oldest state that was served as the latest was 2.9 s old. There was no time for `cut-together` and `starved` on fast nodes, or `clocks-ahead` and `brief-cuts-and-churn` on standard ones.

| | Promises |
|---|---|
| Broke | 4.1, and B1 to B5 as far as they rest on it; 4.2, 5.4, D19 |
| Held | B7, B8, 1.1 to 1.11, 2.1 to 2.7, 2.9, 3.1 to 3.8, 4.3 to 4.7, 5.1 to 5.3, 6.1, 6.2, 6.5, 6.6, 6.8, 6.9, D1 to D14, D21, D55; and in part D15 to D17, D22, D27, D28, D33, D36, D41 and D56 |
| Unchecked | B6, 2.8, 5.5, 6.3, 6.4, 6.7, and the other D promises |

No run had liars, strangers, stock IAVL, remote signers, upgrades or `rollback --hard`, so these runs say little of most of the new fixes. Their own testers did exercise them.

## Long runs

| | Code | Result |
|---|---|---|
| `make wasmd-test` | 9f6eef5 | Passed |
| `forty-links.toml`, on 8 cores | 4b8943c | Passed. The slowest payment waited 4.9 s |
| 16 fresh seeds between 2701060 and 2701087, all of the sort that wants 8 cores, across the three kinds of node | Seven at 9f6eef5 or 553ca8c, nine at 4b8943c | 15 passed. **2701067 failed,** which was [U19](bug-U19-liars-outvoted-the-gateway.md) |
| The race detector, on the signer, the archive, heartbeats, store queries, the RPC, `node/fast` and its mempool, the relayer and couriers | 4b8943c | One race, in the archive's tests' own harness, which is mended. `TestALyingEndpointCannotFillARelayersMemoryWithEvents` ran out of its two minutes under the detector; without it, it takes under 50 s |

## Losses of power, on one machine

[A script](../lab/review/scenarios/machines/run.sh) now makes [the twelfth review's cuts](internal-review-12.md) on one machine, and its wipe takes the whole disk. All seven full runs passed the audit and the recorder.

| Scenario | Nodes | Code | Slowest wait | Yeses lost |
|---|---|---|---|---|
| `power` | Standard; fast | 553ca8c | 20 s; 31 s | 33; 0 |
| `besieged` | Standard; fast | 1de5b08 | 17 s; 15 s | 4; 0 |
| `power`, and the chain needs the wiped node's vote | Standard, twice; fast | 2235205 | 44 s; 31 s | 61 and 40; 0 |

Only fast nodes promise that a yes is saved. Only the last run used the script exactly as it now is, and one earlier trial was stopped unjudged, for a mistake in it. Ten of 112 traps missed their sync, and those nodes were frozen 5 s later. No disk tore a block, and no chain ran contracts.

## Leads that were followed

Five were bugs: a gateway's denials ([U20](bug-U20-a-gateway-denied-it.md)), "full" said of saved bytes ([V48](bug-V48-saved-and-told-full.md)), the failure of a payment that still waited ([V49](bug-V49-failed-and-still-waiting.md)), a page that was pruned ([V50](bug-V50-pruned-under-the-page.md)), and two of a fast node's searches ([F36](bug-F36-signs-and-hashes.md)).

Three or four transactions failed in each run, before the handoff, and were not the checker's. In a new run they were `MsgProveLaunch`, `MsgChannelOpenAck` and `MsgProveChannel`, each for a step that had just been taken. Two couriers race for those steps, and the loser pays its fee.

## Leads that nobody has followed

All are from reading, unless it says otherwise.

- V46 was not tried on fast nodes.
- Any failure that a courier meets only through an honest endpoint, such as a stranger's packet that always fails, ends that endpoint's turn early. Two other leads on couriers were followed, and were [C46](bug-C46-a-closing-ends-turns.md) and [C47](bug-C47-a-stall-shuts-the-gas.md).
- The module's queries at a height before its store existed give a recovered panic as their error on stock IAVL. That was seen, and has since been traced: the SDK leaves a store nil at such a height, for any module that an upgrade adds. Every route recovers, and the node's own callers try again. The chunked store gives an empty history, which is true, and errors.
