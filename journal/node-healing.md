# Damage, and knowing when one is behind

## Finding damage

LevelDB has checksums, so the first guess was to let it fail and restart. Reading it showed three ways for
damage to be silent:

- A bad record in a journal or manifest is skipped. The strict mode refuses it, but also refuses the torn end
  that any SIGKILL can leave, and a whole set that merely crashed must resume.
- An iterator that meets a bad block just ends, and most callers never ask why.
- CometBFT recovers a panic in consensus and stays up, answering queries.

So journals get a check of our own, which calls an overlong record torn only if nothing whole lies within it;
and every read goes through a wrapper that **does not return** from damage. Reading all tables before starting
was rejected, since it would add the time to read 30 GB to every restart in a stall. Tables are checked as they
are read, and scrubbed in the background.

A test flips bytes one at a time across every file of a small database, and demands either an alarm or every
entry intact. It found one miss: `IsCorrupted` does not unwrap errors, so a damaged `CURRENT` ended the process.

## Recovering

Options: tear the node down in process, run under a supervisor of our own, or `exec` itself. The first must
unwind goroutines stuck on a failed read while holding locks. The second puts a process between the operator and
the node, which SIGSTOP and SIGKILL then miss. `exec` keeps the process id and is, to the disk, just a crash.

One marker file makes it safe to crash anywhere: while it exists, a start sets all chain data aside. Data is
deleted only when the node is ready again. (The chunked store is [mended in place](swarm.md).) What to set aside is a list of what we know (`*.db` and
snapshots), so sign state is safe under any name. The consensus log is never set aside, and loses only the records that cannot be read:
it holds the validator's lock.

"Your next block is pruned" is a peer's word, and acting on it discards data. In a stall one liar could empty
every disk. So the node first needs a signed header above its own height.

## Caught up

Peers' reports have since [ceased to count without proof](proven-heights.md), and healing [keeps history](keeping-history.md).

CometBFT's `catching_up` goes false once and stays so. Ours is judged at each request, from the age of the last
block and from peers' reports. A report is dated by when it was *asked for*, so one that lay in a socket through a
pause is old, and no pause detector is needed.

Wrong guess: that eight seconds without a byte means a dead peer. With a 4,886-transaction block on an
overloaded machine, our own execution held the locks that receiving needs, and the node dropped healthy peers.
Silence now counts only seconds in which the node was free to listen.

The price: after a block that took 26 s (the first, on 300 MB), every node's reports were old, and for about a
second all refused. To a node that is the same as a pause, so it is the client that must try again.

Review found what peers' word alone allows: two nodes restored from old disks and cut off together took each other
for the tip, and answered from height 58 having been at 92. The trust anchor already outlived the data, so it is now
renewed every second, and no node is caught up below it.

A group that is cut off together cannot tell that from a stall. It goes on accepting transactions and answering
queries, which name their height; but after ten quiet seconds it no longer says "not found".

## A full disk

CometBFT recovers from a panic in consensus, logs it, and stays up. So a node with a full disk stopped following, and its supervisor saw nothing wrong.

| Option | Verdict |
|---|---|
| Exit whenever consensus stops | The halt for an upgrade is such a stop, and operators' tools expect the node to stay up through it. |
| Catch the error at our own writes | CometBFT's log of consensus and the signer's file are not ours, and the signer's was the first to fail in 63 of 80 trials. |
| Look at the free space each second | Kept, for a node that is joining or starting. Alone, it misses a quota, and a disk that was full for a moment. |
| Overhear the cause that CometBFT logs as consensus stops | Kept. It depends on that line's wording; if that changes, the other check remains. |

The test gives a lone validator a 48 MB tmpfs in a user namespace, which needs no root, and fills it. In 40 trials on each store the node exited with
its message, refused to start while the disk was full, and then came back with every payment that it had saved or accepted. The failing write was the
signer's, CometBFT's state, its block store or its log, and never the application's commit: for our store, `store/tree` tests that on its own.
