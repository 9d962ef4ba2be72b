# Shed until heard from

An internal review made the chain stall by seating validators that it had shed, and that were still dead. Each block worked out
anew who fitted the allowance, so whoever no longer fitted came back. Planning again did it, since the allowance was then taken of the
smaller, seated set. So did a delegation of one coin in 100,000, from anyone. We had written a test for this behaviour and called
it `TestTheCapHoldsWhenTheShedGainPower`: we had thought of the cap as the thing to protect, and not asked what its protection cost.

## What bounds safety when the shed grow

| Choice | Result |
|---|---|
| Seat whoever no longer fits (as it was) | Anyone can stall the chain for one coin. |
| Seat a shed validator with the power that it has gained | The same, for more coins: it is still dead power in the set. |
| Refuse delegations to the shed | Needs a hook in staking, and cannot be done for a hub. |
| **Leave them out, and count them against new shedding** | Chosen. |

None was built but the last, since the first two fail the test by construction. An attack costs a third of the seated power, and stake
that arrives at a shed validator does not change that. What is lost is that a stranger can use up the allowance with real stake, and
so stop further shedding. That leaves the chain no worse off than one that sheds nobody.

A new plan's allowance is now its share of the seated and the shed power together. Of the seated alone, it would have shrunk with each
plan; with the shed not counted against it, each plan would have shed a third of what was left.

## The same fault elsewhere

We listed every way into the set, and found three more.

- **Leaving the source's set for a block** wiped the mark: a validator that was jailed and unjailed, or pushed out of the active
  set and back by a delegation, returned dead. The mark now outlives the offer.
- **Stake moving to a dead validator that is still seated.** With 30 shed and 20 of the other 70 dead, 5 more stall the chain. Updates
  from staking were held only after a first switch. They are now held during a plan too, and while anyone is shed.
- **A held update took over the clock of an earlier hold,** so that a set of newcomers could be seated the moment it arrived. One
  clock for each update would be no better: a hub that churns would restart it every epoch, and the hold would have no end. Each
  absent validator now has its own, and the update goes in when a quorum is live or has had its time.

**A wrong turn.** We first carried the mark through the swap, and left a shed key out of the new set (0821b90). That names a set at L
which its source never committed, against promise 1.5. Making the gate wait for every such key would break 4.4. So the swap seats the
whole set (bc6e1c9), which is safe: the gate counts that key as absent, and needs a quorum without it.

**Left as it is:** nobody is shed while an update is held.

## A forged heartbeat

Finding a shed validator's key meant reading all of staking, and the planned set was read for every heartbeat. The end of each block
now keeps the awaited keys by address. With 80 old validators, 180 new and one shed, on a busy machine, one run each:

| Refusing, in `CheckTx` | Before | After |
|---|---|---|
| A heartbeat from an unknown key | 1,015 µs | 35 µs |
| The same with nobody shed | 263 µs | 26 µs |
| One with a false signature under an awaited key | not measured | 89 and 180 µs |
| An ordinary transaction with a false signature | 222 µs | 236 µs |

## An export at H

The export gave the set last returned to CometBFT. At H that is the new one, though header H names the old, so no light client could
follow the restarted chain. The same held after any update. The module now remembers the outgoing set for one block, the export starts
on it, and the first block returns the difference again; L moves one block on. Undoing the swap and running the gate again would
have been simpler to explain, but it is a way back from H, and the hub's keeper had been told of the new set already.
The tests' helper for exports had asserted the wrong set, and now asserts the one that the header names.
