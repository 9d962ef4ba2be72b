# The fifteenth internal review: testers on the real system

Three internal testers, who wrote none of the code, each took a part: the core, the clients and connectors, and the operator's tools. They had the promises and the known bugs, and nobody's view of what was safe.
A find had to show on unchanged programs, as separate processes, and to go away without its trigger. Others then did the same to each group of fixes. Each bug's entry says who found it.

## What they found at 80a8359

| Tester | Found | Held, in what they ran |
|---|---|---|
| The core | A fork after a restore (G26), a snapshot without its index (J25, J27), four stalls for good (G29 to G31, J30), T38 and V24 | About 600 random faults, 70 of them at a handoff, gave no other fork and no evidence of a double vote. Random staking over 1,172 blocks halted nothing, and supply added up |
| Clients and connectors | Lost and revived payments (F21, V16), short searches and false denials (V17, V19 to V21, V23), and T31 | See below |
| The operator's tools | A deleted backup (T32), a replay from genesis (J28), three bugs of a restart from an export (M14, V22, J26), T34, T36, A12 and A13 | 449 restarts across changes of kind, conversions, snapshots, rollbacks and backups |
| The mempools' fixes | Three bugs of one unreleased change, which was undone (F18 to F20), and what two fixes had left (F22 to F24) | Across 20 faults on fast nodes, all 6,800 yeses took effect, and no refusal did |
| The fixes of storage and joining | V18 and J29, which two fixes had made, and T29, T30, T33 and T35 | J18, T21, and repairs of linked databases under kills |

An earlier pass of the same check, whose record was lost with its machine, found G24, T26, T27 and V14.

## What the testers of the new fixes found

Every group of fixes had a hole, and had made a new bug.

| Fixes | Made by the fix | Left by it |
|---|---|---|
| The guard's, for restored homes | G34, and a stall from a templated `config` (G33) | Two more forks (G33), and J31 |
| Distances | A stale answer, for which V15's fix was undone | V27 |
| Searches and mempools | Lost yeses at an upgrade (V29), V28 and V31 | G35, which an earlier fix of the guard had made |
| Repair and joining | A packet denied for good (J34), and T42; then J35's own fix deleted later snapshots | J35 |
| The last block | A second prevote after an override (G37) | G36 |

The race detector ran on nine packages of the node. It found one race, of a test's own making.
`TestAChannelThatIsClosedAndClearedIsNotReadInEveryPass` failed once. The likely cause, found by reading, is that the tests' `WaitBlocks` counted from a remembered height. It now asks, and a tester judged that as strict.

## The promises, from outside, at 80a8359

There were 16 rehearsals with the outside checker, and none was repeated: `cut-together`, `long-cut`, `clocks-ahead`, `parted-at-the-last-block`, `brief-cuts-and-churn` and `starved`, each on standard and on fast nodes; three on mixed ones; and `small-blocks-and-couriers`.
The audit passed all, and the checker 15. The oldest state that was served as the latest was 2.84 s old, against 95 s at cd80966.

**The failure** was `parted-at-the-last-block` on standard nodes. A websocket announced a block of 1,399 transactions, and not 313 of its payments, before it was closed. The likely cause is CometBFT's buffer of 200 events, whose overflow ends a subscription with an error.
A burst of 500 does that on both kinds of node. The record does not keep the error, so this is not proven. It became [J36](bug-J36-a-full-block-by-websocket.md).

| | Promises |
|---|---|
| Broke, by that tester's finds | B1 (no fork), B7, 1.7, 1.9, 1.11, D6 to D9, D11, D13, D15, D27 |
| In doubt | D17, by that failure |
| Held, by the audit and from outside | B2 to B5, B8, 1.1 to 1.6, 1.8, 2.1, 2.3, 2.4, 2.7, 3.1 to 3.6, 3.8, 4.1, 4.2, 6.5, 6.6, 6.8, D1 to D5, D10, D12, D16, D21, D22, D28 |
| Held, by the audit alone | 1.10, 2.2, 2.5, 2.6, 2.8, 2.9, 3.7, 4.3 to 4.7, 5.1 to 5.4, 6.1, 6.2, 6.9 |
| Unchecked there | B6, 5.5, 6.3, 6.4, 6.7, D14, and most from D18 on |

"Held" is of those runs. The other testers' finds broke 1.3, 1.10, 4.7, 6.1, 6.7 and several more. Nobody tested couriers under faults of their own, the provider's guides, or a CosmWasm chain.

## The promises again, at 1e6bbf1

Another tester ran 16 rehearsals with the outside checker, on five cores each, and none twice: nine on standard nodes, four on fast ones and three on mixed ones. Only J35's second mend came later.
The checker passed all, and the audit 15. **`full-mempools` failed 4.1,** with a wait of 106 s, which is [V13](bug-V13-full-mempools.md). No answer was wrong, and the oldest state that was served as the latest was 2.88 s old.
The failure of the websocket did not recur in its one run. Standard nodes lost 52 yeses, as whole sets crashed or a node was killed while it was cut off, which D11 allows.

| | Promises |
|---|---|
| Broke | 4.1, and so B4 and B5, in that one run |
| Held, by the audit and from outside | B1 to B3, B7, B8, 1.1 to 1.9, 1.11, 2.1, 2.3, 2.4, 2.7, 3.1 to 3.6, 3.8, 4.2, 6.5, 6.6, 6.8, D1 to D13, D15 to D17, D21, D22, D27, D28 |
| Held, by the audit alone | 1.10, 2.2, 2.5, 2.6, 2.8, 2.9, 3.7, 4.3 to 4.7, 5.1 to 5.5, 6.1, 6.2, 6.9 |
| Unchecked | B6, 6.3, 6.4, 6.7, D14, D18, D20, and most from D23 on |

The known issues stand as broken.

## Leads that nobody has followed

All are from reading, unless it says otherwise.

- J34 takes a line of over eight joiners for a ring. No count tells the two apart: the answers would have to name their nodes.

## Tests that fixes had changed

Testers also judged each existing test that a fix had changed. These were weaker:

| Test | What was done |
|---|---|
| F14's, and that of a node which skips blocks, were replaced by ones that ask less | Both are back, as the marked tests of F23 and F24 |
| The rehearsal's wallets were made to send again sooner, after V13's scenario had failed | Undone |
| wasmd's check of where its modules lie was removed with T21's fix, and a test of links lost its check of a height | Both are back |
| A poll was never made while its payment was in the mempool, once a yes came only with the block | It is again. Two more tests lost a moment that now has no yes to protect, and are as they were |
| A test of a slow link passed by a new rule alone, and two of the guard's trusted the product to say whether they could run | Mended |
