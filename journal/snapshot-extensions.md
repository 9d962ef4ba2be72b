# State outside the multistore

*Commits after 1fe8df1 that this entry names [were lost](README.md#commits-that-were-lost), and cannot be checked out.*

## The problem

On a CosmWasm chain, joiners with no contract files had the right app hash, said `ready`, and then computed wrong results. The first remedy was to refuse the swarm and
changesets wherever an application has a snapshot extension, and to take a listed peer's snapshot on trust. That shut most real chains out of our state sync, and
checked nothing: a node whose `wasm` folder was lost still voted. It had never been run against wasmd.

The node must not know about wasm. All that it has of an extension is the SDK's two methods.

## How to check what no hash covers

`SnapshotExtension` has to know what to write out, and a sound one learns that from the state: x/wasm goes through the code ids, and wasmvm refuses a file that does not match its checksum. So running it
on the verified state, and throwing the payloads away, is a check against the state. One function then serves after the swarm, after a snapshot, at each start and in the scrub.
[The reference](../node/internal/statesync/README.md#what-the-check-proves) says what that proves of less careful extensions.

- **Comparing what comes out with what the peer sent** was the first idea, and was dropped unbuilt. A liar's payloads come out as they went in, so it catches no lie that matters. And it would
  refuse honest peers whose gzip differs, or whose extension writes in no fixed order.
- **Skipping `RestoreExtension` when the node already has what the inventory lists** was built, and is in db5af20. It saves compiling every contract again. It was wrong: an extension may do its checking as it
  restores, and a liar's empty inventory matches an empty disk. A test showed a joiner finishing with nothing, and the shortcut went.
- **Taking payloads from strangers** is sound for x/wasm's state, and not for the node. The application takes them in before anything can be checked. x/wasm unpacks each without a limit, compiles it,
  and keeps it for good. So strangers could fill the memory and the disk. Only listed peers are asked, three at a time, which also outvotes one liar where the extension checks nothing.

## At which height

The extensions come after the changesets, or code uploaded during the download would be missing. If each joiner named its own height, a server would write everything out once for each, and a
height could be pruned while it waited its turn. So the server chooses: two below its latest, from which a node can start even in a stall. One inventory then does for all who are waiting, and each applies
the few changesets up to it. The server keeps the payloads in files, so that a slow download holds no old state open.

## Building the application twice

wasmd initialises pinned code as it is built, and panics if the file is missing. But only a built application can restore the file. So the node builds it on an empty store, and then swaps the real one in under it,
which is the order of the SDK's own state sync.

wasmvm also keeps its folder locked until the process ends. The node used to restart itself after each use of the application. That forgot which peer had lied, so the newest false snapshot would have been
chosen for ever. Now each such use is an errand for a second process, whatever the application. That costs every join about 0.2 s, to ask which extensions there are.

## Healing

A failed check at the start is damage, and takes the usual remedy. But this check runs the application's code, and a fault in that would strike every node at once, most likely at an upgrade.
So it is put off while an upgrade is due, and a node gives up its data only once one of its RPC servers is seen to be running.

## Against wasmd itself

[The patch](../examples/wasmd) took wasmd 0.61.15 through adoption, joining, a changeover and healing at the first try. The rehearsal on its data failed at first, for two faults that any forked chain had:
a first block above height 1 was never committed, and joiners chose a checkpoint from before the fork, for which it has no header.

## What it costs

wasmd 0.61, with 101 contracts of about 180 KB, on a busy machine:

| | Runs |
|---|---|
| A restart, with `check-extensions = false` | 0.5, 0.5, 0.6, 0.5 s |
| A restart, with the check | 1.3, 1.4, 1.3, 1.4 s |
| Fetching, compiling and checking them in a join | 7, 6 s |
| The whole join, to `ready` | 12.5, 12.5 s |

That is 8 ms a contract at each start, and 65 ms in a join. By that rate, and unmeasured, 5,000 such contracts would add 40 s to a restart, and over five minutes to a join.

## What is left

- The check at the start is not quick on a large chain, and uses one core.
- A node that catches up by changesets restores every payload, and not only the new ones. Its listed peers keep the blocks meanwhile, for at most `hold-blocks`.
- A node with no listed peer cannot fetch a state at all. It can only execute blocks.
- A node on stock IAVL that has lost one file fetches a whole snapshot.
- wasmvm's cache of compiled contracts is no part of its extension, so damage there is not found. The patch for wasmd does nothing about that.
- 08-wasm has not been run.
