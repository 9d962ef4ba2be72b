# K7. A set that was restored whole, and cut off, forked

**Copies are noticed, as new files or over the old ones.** `last_signatures.json` holds its own time of birth, which no copy keeps. It is made anew at each write,
so older content that is written over it names another time too. Such a node counts as having forgotten, so a third of the power stalls and does not sign.
`TestASetRestoredFromCopiesOfItsHomesDoesNotSignTwice` shows the first, and `TestASetWhoseFilesAreOverwrittenInPlaceDoesNotSignTwice` the second, which signed twice before.

**Cost.** A third of the power that moves to other disks in a stall needs the override, and so does a chain's only validator.
The file and its folder are synced at every signature. A file system with no times of birth shows only the time of the last change, so there [a `chown` counts as a restore](bug-G25-touched-is-not-restored.md).

**A snapshot of a disk cannot be noticed.** Take two histories. In one the set crashes at height h, and starts again at time t. In the other it is snapshotted at h, goes on, is rolled back, and starts at t, cut off from every node that saw more.
Each node has the same bytes, with the same times of its files, reads the same clock, and hears the same messages. A new boot id, or a new machine, may come with either. So it does the same in both, whatever its code.
If it signs, it signs twice in the second, against promise 1.10. If it does not, no set ever resumes from a common loss of power without people, against 4.7, and they would have to make the same guess.
Waiting longer, or refusing after a long outage, only moves t. Nor would never resuming be enough: a snapshot that includes memory comes back with no start at all.

Only state that no restore touches tells the two apart. The guard uses what there is: any peer that can be reached, and a `config` on another volume. A remote signer has its own.

## It also forked without being cut off, and N6

The proof above was stretched too far. Four validators were restarted from untouched homes with only each other as peers, and two honest `rpc_servers` nine blocks ahead.
They committed other blocks. The node had asked the servers, and knew that it was behind. The guard was never told: it had been built to believe no claim of height, before the node could prove one.
N6 is the same for one validator behind a stock sentry that is restored with it.

**Fixed** in `signer/proven.go` and `tip/watch.go`.

- No vote or proposal is signed below a proven height. A node in doubt signs none at that height either.
- A node in doubt counts towards no quorum, not even its own, until each server has answered or had 5 s. So those that list servers also protect those that list none, once they have a third of the power.
- The node asks first for the commit of its very next block. It used to ask for the one after, so a server that was one block ahead proved nothing. The node knows who signs the next block, so this holds across any change of set.
  If the server has pruned it, the node asks for the server's latest, which counts if a third of the node's own set signed it.

| Option | Why not |
|---|---|
| Go by the height in a server's `/status` | One lying server would silence the validator. |
| Withhold at the proven height itself, always | A faulty validator can complete a commit with a precommit that it keeps to itself, and show that without the block. All would then wait for good, where another round decides the block again. The next height's commit shows that a third has the block. |
| Keep the highest proof ever seen | A set that has left can sign any height. The node drops a proof whose signers it has seen leave, so the guard reads it afresh at each tick. |
| Wait until some server answers | `init` lists none, and a set that lost its power has often lost its servers' too. |

**Cost.** In a stall a server that never answers delays a restarted validator by 5 s, and each is asked twice a second, where it was asked once.

**Tests,** on real processes: `TestASetRestoredFromSnapshotsSignsNothingWhileItsServersAreAhead` and `TestAValidatorRestoredWithItsStockSentrySignsNothingWhileItsServersAreAhead`. Both fail at f060093. Their server takes 2.5 s to answer.
`TestASetResumesThoughAServerNeverAnswersOrNoneIsListed` is of what must not hold a set back.

**The limit that is left.** More than two-thirds of the power is restored from snapshots of its disks, and in the seconds for which it listens, neither a peer nor a server shows it a later signature of its keys or a later commit that it can check.
The two histories above are then the same to every node. A commit that it cannot check is no different from a forgery, so heeding one would let any peer stop any set from resuming.
Each condition is needed: the tests above have one server, `TestASetRestoredFromSnapshotsDoesNotSignTwiceIfItReachesOnePeer` one peer, `TestRestoredValidatorsWithNobodyToAskAreStoppedByTheirKeepsakes` a `config` that survived, and those at the top copies in place of snapshots.
The attempts that were built are the stamped files, and the servers' proof.
