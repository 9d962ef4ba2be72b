# The gate: when to let the old set go

## The problem

After H there is no way back, and the only evidence that the new set can run is what it says of itself. Claims can be
false, nodes crash after making them, and a set with a quorum can still be slow: an absent proposer costs 4+r seconds in
round r, so eight in a row break the 60 s promise. Waiting, on the other hand, costs users nothing.

## How the policies were compared

`go run ./bench/gate -seeds 200`, in commit 52c7aee, drives the real `handoff` package, a block a second, with 180 new validators whose
sync times are log-normal around 90 s. It then plays one turn of every proposer at CometBFT's default timeouts. The
proposer order is `Set.Proposers`, which a property test holds equal to CometBFT's own. **Wait** is the longest gap
between blocks in a run. **After** is from the plan to L. A run gives up after 900 s. These are simulated seconds.

Each row with a plus adds to the one above it. The margin is 95%, patience 2 minutes, and the look-ahead allows six
absent proposers in a row.

### Zipf 0.9 stake

| World | Policy | Switched | After (median) | Wait p50 | p99 | Worst | Over 60 s |
|---|---|---|---|---|---|---|---|
| 2% never come | bare two-thirds | 200 | 116 s | 10 s | 16 s | 23 s | 0 |
| 2% never come | margin alone | 200 | 189 s | 5 s | 10 s | 16 s | 0 |
| 2% never come | + patience | 200 | 189 s | 5 s | 10 s | 16 s | 0 |
| 2% never come | + look-ahead | 200 | 189 s | 5 s | 10 s | 16 s | 0 |
| 2% never come | + roll call (default) | 200 | 189 s | 5 s | 10 s | 16 s | 0 |
| 28% never come | bare two-thirds | 200 | 163 s | 16 s | 31 s | 40 s | 0 |
| 28% never come | margin alone | 0 | | | | | |
| 28% never come | + patience | 200 | 388 s | 16 s | 31 s | 40 s | 0 |
| 28% never come | + look-ahead | 200 | 388 s | 16 s | 31 s | 40 s | 0 |
| 28% never come | + roll call (default) | 200 | 388 s | 16 s | 31 s | 40 s | 0 |
| the first proposers (28%) never come | bare two-thirds | 200 | 170 s | 16 s | 23 s | 23 s | 0 |
| the first proposers (28%) never come | margin alone | 0 | | | | | |
| the first proposers (28%) never come | + patience | 200 | 401 s | 16 s | 16 s | 16 s | 0 |
| the first proposers (28%) never come | + look-ahead | 200 | 401 s | 16 s | 16 s | 16 s | 0 |
| the first proposers (28%) never come | + roll call (default) | 200 | 401 s | 16 s | 16 s | 16 s | 0 |
| 20% claim falsely | bare two-thirds | 200 | 106 s | 27 s | 153 s | 206 s | 11 |
| 20% claim falsely | margin alone | 200 | 166 s | 16 s | 31 s | 31 s | 0 |
| 20% claim falsely | + patience | 200 | 166 s | 16 s | 31 s | 31 s | 0 |
| 20% claim falsely | + look-ahead | 200 | 166 s | 16 s | 31 s | 31 s | 0 |
| 20% claim falsely | + roll call (default) | 200 | 166 s | 16 s | 31 s | 31 s | 0 |
| 40% crash for 2 min | bare two-thirds | 200 | 122 s | 5 s | 120 s | 121 s | 7 |
| 40% crash for 2 min | margin alone | 200 | 185 s | 5 s | 117 s | 120 s | 11 |
| 40% crash for 2 min | + patience | 200 | 185 s | 5 s | 117 s | 120 s | 11 |
| 40% crash for 2 min | + look-ahead | 200 | 185 s | 5 s | 117 s | 120 s | 11 |
| 40% crash for 2 min | + roll call (default) | 200 | 187 s | 1 s | 117 s | 120 s | 3 |

### Equal stake

| World | Policy | Switched | After (median) | Wait p50 | p99 | Worst | Over 60 s |
|---|---|---|---|---|---|---|---|
| 2% never come | bare two-thirds | 200 | 117 s | 10 s | 16 s | 23 s | 0 |
| 2% never come | margin alone | 200 | 197 s | 5 s | 10 s | 10 s | 0 |
| 2% never come | + patience | 200 | 197 s | 5 s | 10 s | 10 s | 0 |
| 2% never come | + look-ahead | 200 | 197 s | 5 s | 10 s | 10 s | 0 |
| 2% never come | + roll call (default) | 200 | 197 s | 5 s | 10 s | 10 s | 0 |
| 28% never come | bare two-thirds | 200 | 173 s | 23 s | 50 s | 61 s | 1 |
| 28% never come | margin alone | 0 | | | | | |
| 28% never come | + patience | 200 | 388 s | 23 s | 50 s | 61 s | 1 |
| 28% never come | + look-ahead | 193 | 388 s | 23 s | 40 s | 40 s | 0 |
| 28% never come | + roll call (default) | 193 | 388 s | 23 s | 40 s | 40 s | 0 |
| the first proposers (28%) never come | bare two-thirds | 200 | 174 s | 1426 s | 1426 s | 1426 s | 200 |
| the first proposers (28%) never come | margin alone | 0 | | | | | |
| the first proposers (28%) never come | + patience | 200 | 389 s | 1426 s | 1426 s | 1426 s | 200 |
| the first proposers (28%) never come | + look-ahead | 0 | | | | | |
| the first proposers (28%) never come | + roll call (default) | 0 | | | | | |
| 20% claim falsely | bare two-thirds | 200 | 106 s | 33 s | 55 s | 61 s | 1 |
| 20% claim falsely | margin alone | 200 | 176 s | 16 s | 40 s | 50 s | 0 |
| 20% claim falsely | + patience | 200 | 176 s | 16 s | 40 s | 50 s | 0 |
| 20% claim falsely | + look-ahead | 200 | 176 s | 16 s | 40 s | 50 s | 0 |
| 20% claim falsely | + roll call (default) | 200 | 176 s | 16 s | 40 s | 50 s | 0 |
| 40% crash for 2 min | bare two-thirds | 200 | 118 s | 5 s | 119 s | 121 s | 11 |
| 40% crash for 2 min | margin alone | 200 | 190 s | 5 s | 119 s | 121 s | 12 |
| 40% crash for 2 min | + patience | 200 | 190 s | 5 s | 119 s | 121 s | 12 |
| 40% crash for 2 min | + look-ahead | 200 | 190 s | 5 s | 119 s | 121 s | 12 |
| 40% crash for 2 min | + roll call (default) | 200 | 190 s | 5 s | 119 s | 121 s | 4 |

## What it shows

- **A bare two-thirds** is the quickest by about 70 s, and pays for it. With a fifth of the power lying it broke the
  promise in 11 of 200 runs on skewed stake; with a margin, in none.
- **A margin alone** never switches if more than 5% stay away, which the promises forbid. Patience mends that and costs
  nothing where the margin is reached.
- **The look-ahead** changed nothing on skewed stake. On equal stake it is the difference between a wait of 24 minutes
  and no switch at all, when the absentees are neighbours in the order. It also withheld 7 of 200 ordinary runs, of which
  only one would have passed 60 s. We accept that: those chains keep running, and the status query names who is missing.
- **The roll call** was not in the design. The first four policies are all blind to a crash, because a heartbeat
  outlives its sender by up to 20 s, and arming lasts 6. So the swap now also needs a quorum of heartbeats that name a
  height *after* arming. That cut the broken promises in the crash world from 23 of 400 to 7. A crash in the last three
  or four blocks still gets through. It costs one more heartbeat from each validator.

## Details that took thought

- A roll call can fail on a healthy set, if blocks are very fast or the mempool is long. So arming lasts at least 3 s
  whatever the block rate, and each miss doubles it, up to eight times as long.
- "No new high" is judged on *who* was ready at the last high, weighed by today's powers. Comparing sums would let every
  change of power on the hub restart patience, and a busy hub might then never be joined.
- The peak is frozen while armed. Otherwise one more validator turning up would restart patience and close an open gate.
- Every window needs both its time and its blocks. With time alone, the first block after a stall expires every heartbeat
  and sheds every slow validator. With blocks alone, a 50 ms chain sheds a validator for one pause of its garbage collector.

## Not covered

A third of the power that lies, and keeps lying, gets the swap and stalls the chain. The look-ahead treats validators in
both sets as newcomers, though CometBFT lets them propose sooner.
