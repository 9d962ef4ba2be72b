# A notice of leaving

A notice no longer sheds at once: [N5](bug-N5-a-restart-costs-a-seat.md) says why, and what it does now.

With the default rules, an old validator was shed after ten seconds of silence, up to a third of the power. So 22.2% of the stake could fork the chain during any plan,
if it could also cut off a third for ten seconds. The documents said so under shedding, while their table of assumptions said a third. A review of the known issues named it N5.

Shedding is for validators who switch off once the vote has passed. Nearly all of those stop a process, and a process that is stopped can say so.

| Option | Verdict |
|---|---|
| A lower cap | At 1/5 it is still 26.7% and ten seconds, and more departures stall the chain. |
| Only a longer wait | Two validators of 20% who leave five minutes apart stall the chain. |
| A notice, and shed once the validator has also missed a commit | A replayed notice would be harmless. But each departure would dent the quorum for three blocks. |
| **A notice sheds at once, and the node signs until its seat is gone. Silence alone takes ten minutes.** | Chosen, and the only one built. |

The notice is a heartbeat with one flag, and other bytes to sign. So it has the heartbeat's way past fees and full mempools, and its grant from a remote signer, with no new path.

## Why it counts once

It names the plan and a recent height with its app hash, so it cannot be made early, or kept for more than a heartbeat's life. A validator has either a notice or a heartbeat on record. A notice may not name a lower height than the
heartbeat, and a heartbeat must name a higher one than the notice. So neither can be replayed over the other, and a validator can change its seat no more often than it may send a heartbeat. The model has the rule as `NOTICE_ONCE`.

Whoever holds a notice back can land it within that life, after its validator has restarted. The validator is then shed for a few blocks, as it asked to be.

## Details that mattered

- **A remote signer that is voting gives a grant only between heights,** which with 6 s blocks is longer than a stop should take. So a seated validator keeps one throughout a plan, and renews it every 500 blocks.
- **A stop waits 5 s at most,** and 1 s if the next block is overdue, since an upgrade's halt looks like that and every node is then stopped.
- **A node that is stopped the moment the vote passes** finds no height that a notice can name, for two blocks. In a rehearsal, three of five gave none for that reason. The node now tries again, and in the same rehearsal all five gave one.
- **A notice that the cap puts off** stands for as long as its validator is silent.
- **A hold that runs out** sheds those who have been silent for `shed_after` or `max_hold`, whichever is less. Or a plan with a short hold would now stall the chain where it used to shed.
- **A forged notice must cost as little to refuse as a forged heartbeat.** The first version read the whole active set for it. The keys are now listed by address during a plan.

## What it costs

A validator that crashes counts against the quorum for ten minutes. And the gate waits for dead members of both sets to be shed ([M3](bug-M3-first-proposers.md)), so three small ones that crash during a plan now hold the swap
for ten minutes and the confirmation that is then running, where it was seconds. Small validators that fall silent at each arming can hold it until a confirmation outlasts `shed_after`, which is 13 minutes after as many of shorter ones.
Those figures are from the rules, and were not measured. The old set makes blocks throughout.

**Tests.** `TestNeitherARestartNorACrashCostsASeat` on real nodes, with a key file and with a remote signer, and those in `x/changeover/notice_test.go`.
Tests of what follows a shedding now ask for `shed_after` of 10 s, as rehearsals do.
