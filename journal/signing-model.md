# A model of the whole set, for the signing guard

The guard's first simulation has one round a height, and no blocks, leases or files. It could not show a fork, a lost lock or a standby, and passed with all of those bugs.

`TestNoFaultOfTheModelForksTheChainOrMakesAKeySignTwice` runs real guards, with their real files, around a sketch of Tendermint that has rounds, locks, leases and a handoff. It compares every vote that a key signs, sent or not, and every block that any node commits.
`-seeds` gives more runs.

| Kind | What happens |
|---|---|
| `disks` | One validator is left behind, and one goes away with what it alone knows. The rest restart, lose their data or their machines, move with a sign state, or come back from a copy or a snapshot of ten minutes ago. |
| `standby` | A second node has a needed key, with a local key, the same signer or its own. The holder is cut off, or keeps a slower pace, or the standby holds L. |
| `stall` | Sound validators are away for ten minutes while a third waits, or all are paused, with no memo. The chain must go on. |
| `snapshots` | As `disks`, but the snapshots have the running processes in them, or follow the nodes' own halts. |
| `memos` | As `disks`, on machines that keep running, whose memos miss the life that is lost. |
| `unseen` | A needed validator prevotes while cut off, and its disk is rolled back. Its machine may reboot after one start. The chain must go on. |
| `replaced` | A holder is cut off, its standby goes on with their signer, and the rest boot from old snapshots. |
| `overridden` | The same, but the standby has its own copy of the key, and is overridden. |
| `unheard` | As `votes`, but a node with another p2p key takes over, and the first may come back at any moment. |
| `twins` | Two nodes start together with a needed key, before its first lease or as clones. |
| `wiped` | As `votes`, but only the data is lost, and the node may be alone in having the last block. |
| `votes` | A needed validator's remote signer votes while the node is cut off, and the node's machine is then lost. The chain must go on. |

Each fix was taken out of the source in turn:

| Taken out | The model finds |
|---|---|
| G51: a lease, or an old signature, shows lost history | Forks and double-signs |
| G52: a sign state that came alone is lost history | Forks, with no double-sign |
| G49 and G53: a standby waits | Double-signs |
| G49: the signer must show that it is shared | Double-signs |
| G54: the lease binds a vote ahead | Double-signs |
| K7: the long absence; or only its statement to others; or only its lasting through a second start | Forks and double-signs, for each |
| G80: a memo excuses no absence | Forks and double-signs |
| G81: the memo's position is refused; or only its lasting through a reboot | Double-signs, for each |
| G81: a precommit for nothing follows the lost prevote | A stall |
| G82: a holder has stayed only if its signer says so | Forks and double-signs |
| G84: a holder must hear its standby | Forks |
| G18: a precommit for nothing makes room for a warrant | A stall |
| G83: a pause needs no memo | A stall |

**What failed.** The first version found no fork with any fix taken out. The old validator stayed up, and gave everyone the later blocks. The validator that was to commit alone still served its block.
And with every choice left to chance, the case of G51 came up in none of 100 seeds. Consecutive seeds now go through all combinations of the main choices.

It has no faulty validator, no wrong clock and no server, and its links have no delay beyond a tick.
