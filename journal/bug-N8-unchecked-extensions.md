# N8. One peer could alter a snapshot extension, and damaged compiled code stayed until a start

**The extensions' half is closed.** A node takes no state from a peer if an extension does not check itself, or `check-extensions` is off. The proof below was right, and the way round it is not to join. The vote of two peers, and the outvoting of a third, are deleted; 7b375c02 has them.
Such a node behaves as one with no `rpc_servers` does, so it gives up no data that it could not fetch again: it replays from genesis where it can, and otherwise exits and says what to add or copy. To refuse only as the search begins was weighed, and comes too late, since a repair has set its data aside by then.
With an extension that checks itself, the first configured peer's inventory is tried. A liar answers first, so a peer with a strike is asked only after those with fewer.

**Cost.** Such chains add the check, or their operators copy files and repair by hand. A listed liar among three now costs a joiner one attempt, where it was outvoted.

**Still open** is [wasmvm's cache](#wasmvms-compiled-modules), which is the dependency's own behaviour, and is not to be narrowed further. What follows is of 0.3.0.

Found by reading the documents, which admitted both.

## An extension that does not check itself

**How it showed.** A test's extension keeps each payload as the contract that the state has in that place. At f060093 a joiner took a false contract from a configured peer, by the swarm and by a snapshot.
The swarm outvoted a liar only if three peers answered. With one or two answers it took the first, and a snapshot had only its sender's word.

**The fix.** Such an extension is taken only when two configured peers give the same payloads: two signed inventories, or two offers of one snapshot. Otherwise the node waits, and says why.
The swarm first counted addresses, and [a review](internal-review-20-data.md) showed that one peer can have several. It now counts the keys that sign.
`wasm` and `08-wasm` still need only one, as does an extension whose `ChecksPayloads` says so. They keep a payload under its hash, and look it up by the hash in the state, so a liar can only make the check fail.

| Option | What came of it |
|---|---|
| Two of those that answer | Not built. The liar may be the only one that is up. |
| Two, if the settings name more than one peer; else a warning | Built first. It left the default unsafe for just the node with no second opinion, and needed more code. |
| **Two, always** | Kept. A node behind one sentry must list a second peer, or copy the files. |
| Two for every extension | Not built. One liar among two peers would then hold up a CosmWasm joiner for good, where today it costs one attempt. |
| Restore each rival inventory, and keep the one that the check accepts | Not built. The node cannot remove an extension's files, so the second restore is judged with the first one's still there. |
| Judge payloads by the hashes that the state has | Built in 98bcb497, and reverted. See below. |
| Have a third of the power sign each inventory | Not built. Stock validators sign none, and nodes in a stall or after a handoff may not reach those that do. It moves the trust, and is the next step if two peers prove too few. |

**The attempt.** It passed a listing if the extension's store held each payload's SHA-256. Of its six cases, four came out wrong. It passed two true files in each other's places, and a false file whose hash a
transaction had stored. It refused true files that the state names by SHA-512, and true payloads that begin with a number.

**What is left: two configured peers that lie together.** That includes one that has its files from the other, as by a copy.
No rule of the node can do better without the extension's help. The node has three things: the verified state S, the extension's two methods, and what its peers send.

1. Take an extension whose methods accept either of two contents, A and B, on S. That is what it means not to check itself.
2. Take two chains with the same state S: on one the true content is A, and on the other B. They exist: one upload wrote the file, and kept in the state only its number. The block with that upload is pruned.
3. On the first chain, the peers send A, honestly. On the second they send A, lying. The node's three things are the same in both. Headers differ, but only in hashes of blocks that it cannot get.
4. So a node that ever joins the first takes A on the second.

The first assumption can be removed only by the extension, which then says `ChecksPayloads`. The same argument covers damage on the node's own disk that the extension's `SnapshotExtension` does not notice, if it came before the node first saw the file.
Later damage could be told from a checksum only if the node knew which rewrites are the application's, and it does not.

## wasmvm's compiled modules

**How it showed.** A module with one byte changed stayed for the two minutes and 1,200 blocks of the test, at f060093.

**The fix.** At each commit the node sums any new module, and reads old ones again for 1% of the time since the last commit, at most 20 ms and one module. One that differs is deleted, and the VM compiles it again.
Reading takes 5.8 to 7.1 GB a second from the system's cache (`BenchmarkChecksum`, three runs on a busy machine). By that rate, with blocks of a second, 200 MB of modules are all read within four blocks, and 10 GB within three minutes. From the disk it is slower, and was not measured.

A module that has just been written is judged only at a commit. As we remember wasmvm's Rust, which we did not have to read, it stores a module and then loads it, so a removal in between would fail one node's call in a block.
A module that was summed half written only costs one more compilation. With the real VM, a changed module gave a wrong answer, and the right one again after a reading (`TestDamageToCompiledCodeIsRemovedWhileTheVMRuns`).

**What is left: a call between the damage and the next reading.** The VM opens the file itself, and has no hook. Whatever the node reads first, the file may change after that, so only the VM can close the gap.
Reading all modules before each call would narrow it, at 30 ms a call for 200 MB. In a block, a wrong result is an app hash mismatch, which is not served, and which the node repairs. A query or a simulation has no such check. `TestNoCallRunsCompiledCodeThatHasJustBeenDamaged` is marked.
With no commits, as in a stall, the node sweeps once a second, and passes over a module that was written in the last 5 s. `TestANodeInAStallDiscardsCompiledCodeThatIsDamaged` failed before. Keeping the folder in memory was weighed: 5,000 contracts would take some 10 GB.

**Tests.** `TestOneConfiguredPeerCannotAlterAnExtensionThatDoesNotCheckItself`, on both stores, and `TestANodeThatRunsDiscardsCompiledCodeThatIsDamaged`. Both failed at f060093; the first was run there with two peers configured, and one of them down.

## One node under two names

`swarm-peers` were still counted by address, and a joiner took a false contract from one node that it knew as `localhost` and as `127.0.0.1`. They are now counted by key.
That alone would not do, since a liar can make up a key for each name. So where two are needed, only a key that `config.toml` names counts. That costs an operator who used `swarm-peers` alone those ids.
`TestOneNodeUnderTwoNamesInSwarmPeersCannotAlterAnExtension` failed before, and `TestASwarmPeerIsOneWitnessHoweverManyNamesItHas` was marked.

**Still open** are two liars, by the argument above. To ask all configured peers to agree would not help where the two are all that the node has. `TestTwoConfiguredPeersCannotAlterAnExtensionThatDoesNotCheckItself` is marked as expected to fail.
