# A crowd of validators

**The problem.** `crowd.toml` puts 260 validators on 32 cores, so each has an eighth of one. Among only 36, a validator took 0.16 cores and 580 MB.
Ninety with no load, on 7 cores, made a block in 4.5 s where 2 were set.

**The floor.** A block of 180 validators has 360 votes. One takes 29 µs to verify, and 16 in a full batch (`BenchmarkSignatures`), so a block needs 6 ms. On cores that several
nodes share, the same work takes 1.6 times as long. By its profile, a vote cost a node about 570 µs.

## The result

Each of these is one run, on a machine that had some other work.

| `crowd.toml`, unchanged | With the first changes (as 2e1282a0) | With all (as 9eb5c04f) | Aim |
|---|---|---|---|
| Outcome | Stopped before the handoff, at 78 GB | [Passed](../lab/bench/scale/reports/crowd.json), at 72 GB, but 1.7 could not be checked | |
| The slowest payment | 18.1 s by then | **12.9 s;** 10.3 while the new nodes synced, and 3.8 after the switch | 6 s |
| The longest block | 10 s | 3.9 s | |
| One of 180, 45 s after the load, under the lab's last survey | | **0.13 cores; 360 MB resident, 267 proportional** | 0.1 and 250 |

**Both aims are missed.** One of 60 that has had next to no load takes 0.075 cores and 200 MB resident, of which 96 MB are the program, which all share. The lab's questions are 0.01 cores of that.

At 6,000 payments a second on two validators, a payment cost 242, 235 and 223 µs before c750234b, and 221, 239 and 231 at 2e1282a0.

## What each change gained

These are from the profiles' own lines, in ms of CPU a second. Only the last section's change was run by itself.

| What grew with the set | Now | Before | After |
|---|---|---|---|
| A vote was verified by the relay and by consensus, and a precommit three times more in the next block | Keys that remember, and batches | 11.1 a block, among 36 | 2.5 a block, among 39 |
| Each vote was a message to each peer, and an announcement, on a goroutine of its own | Bundles. A copy is known by its bytes, and the vote is its own announcement. | 6.5 a block to relay, announce and deliver | About 2.7 |
| A late block had every validator pulse | The largest half of the power does; the rest if they must | 7.1 to verify, among 90 | 4.1 |
| Twelve validators pulsed, each at its own time | Six, in a large set, and together | 3.7 to verify | 2.0 |
| A late block has every validator call for its lease, and each call crossed each link three times | Once | 2.0 to decode, among 90 | 1.1, among 80 |
| Loops decoded, hashed or sorted the set ten times a second, and each look at the tip hashed every address | Once for each change | 3.1, among 90 | 2.1 |
| LevelDB's write buffers | 1 MB, and their full size under load | 88 MB | 11 MB |
| The room for garbage was twice the heap, those buffers included | It follows the rate of allocation | 460 MB resident, among 90 | 206 MB |
| The example daemon built every module's commands, to run a node | It does not | 12.5 MB | 0 |

CometBFT's gossip now sleeps until something happens, which took its own lines from 2.3 to about 1.5. A large set's hurried blocks are further apart, so joiners had 38 to replay at the plan, and not 52.

## What failed

- **Gathering for longer while short of cores** (cdfa84f5). Pulses and news of transactions come by the clock, and took about 50 of a node's 130 ms a second in the first full run. So a node measured
  how long its threads waited to run, and gathered for up to 150 ms more. With 50 and 16 validators on 7 cores, the slowest payment before the handoff waited 5.8 and 5.6 s with that, and 4.3 s in one run without. Blocks came no sooner. It was not tried at full size.
- **`GOGC=50` when idle** had collecting take 9 to 11 ms a second, a sixth of everything. It is 80.
- **Bundles and single checks alone** left the 90 on 7 cores at a block in 4 s. Votes had been the obvious square, but once blocks are late, what comes by the clock costs more.

## What is left

No line of the profile is large now. Of 141 ms a second among 180, reading and writing messages take 25, consensus 16, execution 14, the pool 14, the relay 9, and the collector and the signing guard 8 each.
CometBFT spells out its tally for a debug line at every vote, which is 3.6.

- From the plan to the switch all 244 running nodes have 0.12 cores each, and blocks take 2 to 4 s. A payment usually waits for two or three.
- One in six waited for four to six, up to height 81, and the slowest for five. In smaller runs, [such payments were in their first or second block, and were read late](the-slowest-payments.md).
- The calls for leases are still quadratic while a block is late. They keep a standby from signing, so they were left as they are.
- A node among 180 still wakes over 1,000 times a second. The loops of the guard and of catching up still run ten times a second.
- Standard nodes get no bundles of votes. Nothing here was run with delay between the nodes.
