# G67. A set that was away for five minutes needs the override

Found by the internal test of the fixes to signing, 9 January (signing2/2).

**How it shows.** Three of four new validators were down for 305 s at L. All came back, and the chain stayed stalled with `long_absence`. 0.2.0 resumed in 4 s. That breaks promise 4, and check 4.7.

**Cause.** It is the price of narrowing [K7](bug-K7-restored-whole.md): such a set looks like one restored from snapshots, and a fork is worse than a stall.

**Fixed where the machine has kept running,** as after a crash of the software, a kill or a clean stop. Its memory is state that no disk snapshot touches.
After each signature the guard writes the position to a file in `/dev/shm`, with the time less the machine's uptime. A home that has that signature is not counted as long away. One that lacks it counts as a copy does, which narrows [K7](bug-K7-restored-whole.md).
A snapshot that has the machine's memory in it moves that difference, and the file then counts for nothing.

Such a validator is as one that had been running, cut off, and the rule already counted those as having stayed. The file is named in `data`, so a home that is reset is rid of it. It never takes the override away, so a deliberate restore still works.

**Tests.** `TestASetResumesAfterALongOutageIfItsMachinesKeptRunning` on real processes, `TestAMachineThatHasKeptRunningTellsAnOutageFromARestore`, and [the model](signing-model.md).

**Cost.** A write to memory at each signature, and a small file for each validator's home until the next reboot.
The file knows only what guards on this machine signed. So the five-minute rule no longer stops a home whose key went on under an unmodified node before the disk was rolled back, or on another machine while this one stayed up.

| Also weighed | Why not |
|---|---|
| Resume when all of the power is present | It was drafted for a new set's first height, and failed its test. It would also widen K7: a whole set that is restored, or a sole validator, is all present. |
| A clean stop | Snapshots are best taken after one. |
| The same boot's id | A volume is rolled back with no reboot. |
| A remote signer that has the node's last signature | It may have been on the same disk. |
| The old set, at L | It has no vote at L+1, so the chain can go on without its hearing. |

**Open, where the memory is gone.** Take any set, a sole validator too, with h undecided at time s, and let t be any later time.

1. At s every machine stops. At t all boot.
2. At s every machine stops, and its disk is snapshotted. They run, commit h with a payment, and stop. The disks are rolled back, and at t all boot. No node that saw the payment can be reached.

From t on, each node has the same disk, empty memory, the same clock and the same peers in both runs, so it does the same in both. If it resumes in the first, it forks in the second.
So one of this bug and K7 stays for each t, and beyond five minutes safety wins. The log, the doctor and the practice guide give the command to run. `TestASetThatWasLongAwayResumesOnceAllOfItIsBack` is marked.

**With unmodified nodes.** The internal test of the record, January 2027, showed the stall with half of the power up, on unmodified nodes or behind one (record3/2). The machine's memory ends that too. After a reboot it stays: such validators sign nothing new in a stall.
Their old votes at the undecided height are no evidence, even if cast after this node stopped, since a third also casts those on the way to a commit.
