# G67. A set that was away for five minutes needs the override

Found by the internal test of the fixes to signing, 9 January (signing2/2).

**How it shows.** Three of four new validators were down for 305 s at L. All came back, and the chain stayed stalled with `long_absence`. 0.2.0 resumed in 4 s. That breaks promise 4, and check 4.7.

**Cause.** It is the price of narrowing [K7](bug-K7-restored-whole.md): such a set looks like one restored from snapshots, and a fork is worse than a stall.

**Built, and taken out.** A machine's memory is state that no disk snapshot touches. After each signature the guard writes the position to a file in `/dev/shm`, and a home that had that signature was not counted as long away. That ended the stall wherever the machines had kept running.
The next internal test forked the chain with it: [G80](bug-G80-a-stale-memo.md). The file misses whatever the key signs after its data is reset, under an unmodified node, or on another machine. So it is now only a reason not to sign, except at a node's own halt.

| Also weighed | Why not |
|---|---|
| Resume when all of the power is present | It was drafted for a new set's first height, and failed its test. It would also widen K7: a whole set that is restored, or a sole validator, is all present. |
| A clean stop | Snapshots are best taken after one. |
| The same boot's id | A volume is rolled back with no reboot. |
| A remote signer that has the node's last signature | It may have been on the same disk. |
| The old set, at L | It has no vote at L+1, so the chain can go on without its hearing. |
| Precommits for L that are dated after the node's start | The old set also casts those in a later round if it missed L's first commit, which the new set may have seen and built on. So a set that is away for five minutes from H lets L commit, and then needs the override. |

**Open.** Take any set, a sole validator too, with h undecided at time s, and let t be any later time.

1. At s every machine stops. At t all boot.
2. At s every machine stops, and its disk is snapshotted. They run, commit h with a payment, and stop. The disks are rolled back, and at t all boot. No node that saw the payment can be reached.

From t on, each node has the same disk, empty memory, the same clock and the same peers in both runs, so it does the same in both. If it resumes in the first, it forks in the second.
So one of this bug and K7 stays for each t, and beyond five minutes safety wins. The log, the doctor and the practice guide give the command to run.
Machines that keep running are no better off: let unmodified nodes commit h in the second run.
`TestASetThatWasLongAwayResumesOnceAllOfItIsBack` and, on real processes, `TestASetResumesAfterALongOutageIfItsMachinesKeptRunning` are marked.

**With unmodified nodes.** The internal test of the record, January 2027, showed the stall with half of the power up, on unmodified nodes or behind one (record3/2). That is open too: such validators sign nothing new in a stall.
Their old votes at the undecided height are no evidence, even if cast after this node stopped, since a third also casts those on the way to a commit.

**Wider since 0.3.0.** A validator behind unmodified sentries used to resume on a server's word that a third had stayed. That word was unsigned, and [is deleted](what-no-node-can-do.md#k7). `TestAValidatorBehindAStockSentryResumesAfterALongAbsence` is marked.
