# Passing over absent proposers

Since 0.3.0 only a plan that sets `shed_after` does this: see [shedding only on notice](shedding-on-notice.md).

[M12](bug-M12-neighbours.md) was thought to have no cure. CometBFT has newcomers of one power propose in the order of their addresses, so absent neighbours cost a round each, and the gate stayed shut for more than six.
Its proof took the set at L+1 as the only lever. There are two more: who has a seat just before, and who has one just after.

- **Before.** CometBFT starts a newcomer 1.125 totals behind. One that joined a block earlier is therefore ahead of all who join at the swap, whatever its power, and proposes L+1.
- **After.** An update at the end of L takes the absent out from L+2.

| Option | Bends | Verdict |
|---|---|---|
| Shorter rounds | Nothing | Built earlier, and only moves the bound. |
| Leave the absent out of the swap | 1.5, in every such handoff | Not built. That L names exactly the source's set is what an outsider can check most easily. |
| Shed them at the end of L+1 | 1.6 and 5.2 | The design as first tried. Two blocks are exposed, so it needs two early seats. |
| **Shed them at the end of L, and seat others early only if the absent have the very first turns** | 5.2, and rarely 1.6 | Chosen. |

With 59 absent neighbours of 180, the real module and CometBFT's own `ValidatorSet` lose no round in the 200 blocks after the swap, whether the run begins at the first turn or the second (`TestFiftyNineDeadNeighboursOf180CostNoRound`).
On real processes, `neighbours.toml` hands over to 17 of which the five with the first turns never come, under load and with two links. In one run on four cores it passed every check: L to L+1 took 1.91 s, and no block over 2.57 s.
A swap that the gate let through before is exactly as it was. The default for `max_absent_proposers` falls from six to four, which is the most that keeps 4.3.

## It is shedding, so it waits as long

To drop a third of the new set after two minutes of patience would have brought back [the cheap fork](a-notice-of-leaving.md), one set later. So only those are passed over who have had no heartbeat for `shed_after`,
and only within `shed_cap`. Such a handoff therefore comes ten minutes after the plan at the earliest. Only long runs are shed, and a heartbeat seats each again.

## What the early seats touch

- **The old quorum.** They are three at most, with a power of 1, and a hundredth of the old power together. So for one block the share that can fork the chain falls by up to 0.7 of a point. An old set with a total power under 100 gets none.
- **The gate** seats them only once the confirmation has passed, puts L off by one, and confirms again. Seating them a block ahead of the confirmation would have kept L where it was published, but would seat them for swaps that are then missed.
- **The source in power** has never heard of them, and a provider's would fail the block on their votes. Those are hidden from it. They are known by address and power and not by height, since a restart from an export changes heights.
- **Light clients and the hold at L** go by who signs and who stays, and a hundredth changes neither.
- **An export at L** was taken for one at H, since both now return a set, and the chain halted on its third block. A test of each source against each thing that can follow the seats found that.
- **The audit** took the first block with a stranger's key for L. It now allows exactly these seats, and a set after L+1 that lacks only those who were long unheard. An outside checker of the promises as they were will report such a handoff under 1.6 or 5.2.

## What is left

An old set of little power [is now scaled](bug-M12-a-small-set-cannot-hand-over.md). The gate stays shut if the absent have the first turns, and are dead members of both sets and the cap does not let the old set shed them. Governance can plan again without them.
If all the early seats die in the two blocks before L+1, that block waits out the whole run.
