# The nineteenth internal review: a fourth set of testers

Three more internal testers took [the same parts](internal-review-15.md), at e576aa6, while [the last review's leads](internal-review-18.md#leads-that-nobody-has-followed) were followed. Others then attacked each group of fixes. Each bug's entry says who found it.
**Every set of testers so far has found new bugs, so more are to be expected.**

## What was found

| By | Found | Held, in what they ran |
|---|---|---|
| The core's tester | A validator that came back beside its spare was tombstoned (G49); V51 | 53 handoffs under random faults, with about 14,500 broadcasts |
| The tester of clients and connectors | A lying RPC server could cost a yes (V52), stop a join (J44), or have its genesis file served (J43); A18 and A19 | The rehearsals below |
| The tester of the operator's tools | Commands exported damaged data as whole, or erased the trace of the damage (T61, T62); A20, A21 and T60 | Validators restored, rolled back, converted and changed in kind, against a reference node |
| Following leads, old and new | A22 to A24, C46, C47, F36, G48, G50, J42, J45, T59, U20, U21, and V47 to V50 | |

Of the bugs that were open, G46, G47, C44 and C45 are fixed, and V46 is narrower. Two more cures of V13 failed. Of the new ones, G48, G49, J45 and V52 are open.

## What the testers of the fixes found

| Fix | What was wrong with it | What came of that |
|---|---|---|
| J45 | **It let a liar's genesis file lead a joiner onto a false chain** | Undone |
| C44 | It stranded a refund after one failed call | Mended |
| V51 | It could take a waiting payment out of the application's mempool | Mended |
| V48, V49 | Each left a case; and V49's second fix could revive a failed payment | Mended |
| T60 to T62, A18, A19 | Each left a case, one of them T63 | Mended |
| G49 | A twin can still be tombstoned. A second fix showed no gain on real nodes, and no harm to a set without a twin | Open |
| V52 | Liars can still outvote a server that has pruned the block | Open |

Yet another tester took each second fix, and found nothing beyond that table.
Not attacked on real processes: G47; G48 with a remote signer or the former binary; V46 with full peers or a released validator; V52 on fast nodes; A22 with a live provider; and the second fixes of A19 and V51.

Testers judged the existing tests that these fixes changed, and found each as strict as before. One of T10's two given tests is back, unweakened.
**The other, `TestAHalfWrittenCompiledContractChangesNoResult`, is easier here than as it was given,** and fails in that form: it spoils the file after the application is built, and ours before. The tester judged ours enough, since a kill can leave only that.

## The promises, from outside, at e576aa6

There were ten rehearsals, two of them at 8e517a5, and two with the audit alone. They had stock sentries, liars, strangers, contracts, remote signers and shared validators. Nine passed, and **`full-mempools` failed 4.1** ([V13](bug-V13-full-mempools.md), 69 s).
One was given up and begun again, since the tester's own remote signer never dialled again. For that one, two lines of a copy of the checker were changed, to allow shared keys.

| | Promises |
|---|---|
| Broke, with that tester's finds | 4.1, and B1 to B5 as far as they rest on it; 5.1, D11, D24, D38, D54, D60 |
| Held | B7, B8, every other numbered check but 5.5, D1 to D10, D12 to D18, D21, D22, D27, D28, D30, D32, D33, D35, D36, D41, D55 |
| Held in part | D19, D20, D23, D25, D26, D29, D37, D40, D42, D44 to D46, D51, D53, D56 to D59, D61, D64 |
| Unchecked | B6, 5.5, D31, D34, D39, D43, D47 to D50, D52, D62, D63 |

"Held" is of those runs. The other testers' finds broke 1.10, 1.11, 6.5, D28, D34, D53 and D59, and the known issues stand as broken.

## The promises again, after the last fix, at 360a134

Another tester ran ten rehearsals, none twice: six on standard nodes, three on fast ones and one on mixed ones. All passed the audit and the outside checker. The oldest state that was served as the latest was 3.1 s old.
A standard node that was cut off and then killed lost 16 yeses, which D11 allows. Payments that were left with nodes that were cut off for 95 s waited as long.
There was no time for `long-cut`, `clocks-ahead` and `brief-cuts-and-churn` on fast nodes, `starved` on standard ones, or `full-mempools`.

| | Promises |
|---|---|
| Broke | None in these runs |
| Held | B1 to B5, B7, B8, 1.1 to 1.11, 2.1 to 2.7, 2.9, 3.1 to 3.8, 4.1 to 4.7, 5.1 to 5.3, 6.1, 6.2, 6.5, 6.6, 6.8, 6.9, D1 to D14, D21, D55 |
| Held in part | D15 to D17, D22, D24, D27, D28, D33, D36, D38, D41, D45, D56 |
| Unchecked | The rest |

No run had overload, strangers, stock nodes, remote signers, upgrades or twins, so these say little of most of the new fixes, and nothing against the known issues.

## Long runs

None was repeated. Each had cores of its own, on a machine whose others were busy.

| | Code | Result |
|---|---|---|
| The tests of `make faults`, one at a time, on 8 cores; `strangers-full-volume` on 16 | 360a134 | All passed |
| The three main tests of `make links`, on 8 cores | 360a134 | Two passed. **`backlog.toml` failed 3.2,** as in [K15](bug-K15-backlog.md) |
| The cases of [K5](bug-K5-few-cores.md) and K15, on 5 cores | 6d815db | **Both failed,** as their entries say |
| `make wasmd-test`, `forty-links.toml`, and `make demo` in a fresh clone | 360a134 | Passed |
| `make power`: 50 fresh seeds | e576aa6 | Passed |
| 27 fresh seeds between 2701061 and 2701119, across the three kinds of node, on 4 cores | 16 at d43c895, 8 at 40cb3f8, 3 at 9f9bceb | Passed. With the last review's, that is 43 of the 60 that were drawn. The other 17 want 8 cores, and were never run |
| The race detector, on the module, couriers, the doctor, the relayer but for its test of memory, the audit, the gateway, nine smaller packages, and some of the newest tests of the signer and of `node` | 360a134 | No race. All of `node` has never been run under it |

`make planted` was last run at 6c3ff3e, and the machines' scenarios for the last review.

## Leads that nobody has followed

- `status`, `doctor` and `export` panic on some garbled answers of their node. That was seen; none gave a wrong answer.
- The audit passes, with no caveat, a record that lacks the end of its spot checks. That was seen.
- Any failure that is met only through a courier's honest endpoint still ends that endpoint's turn. A search for a forged event stays for good at a block that its endpoint can never give (C44).
- `rehearse --state` does not check the journals of the data that it copies (T62).
- The module's queries at a height before its store existed still give a recovered panic as their error, as any added module's do.
- `genesis validate` refuses an export that has an IBC voucher's metadata, though the chain starts from it.
