# The twentieth internal review: stored data, and what is served from it

The reviewer wrote none of it. It covers [the home's format](home-format.md) and [its migration](bug-N9-wrong-data-of-the-first-release.md), [the sync machine](one-sync-machine.md), [late acknowledgements](bug-N1-late-acknowledgements.md),
[whole searches](bug-N4-partial-searches.md), [priorities](derived-priorities.md), [snapshot extensions](bug-N8-unchecked-extensions.md), and packages `serving`, `mux` and `admit`.

## What broke

Each test failed before its fix. All but the last fault came with this version, and the full test suite had passed over them.

| Fault | Test | Fix |
|---|---|---|
| **A crash just after a commit lost that block's packets from the archive.** Each start truncated above CometBFT's state. If the application is a block ahead, CometBFT does not execute that block again. The archive stayed complete, and a search was empty, with no error. | `TestACrashJustAfterACommitCostsTheArchiveNoPacket`, on real processes of both kinds | Truncate above the later of the two heights. |
| So would any other way of passing over a truncated block, such as taking back data that was left at that moment. | `TestTheEventsOfATruncatedBlockAreAskedForIfItIsNotExecutedAgain` | The next block that is executed notices, and the events are asked for. |
| **A start from genesis emptied the archive of packets.** A damaged node that is offered no state starts so, and fetches one after all if its peers have pruned. Its archive is spared by the repair because it may be the only copy. | `TestAStartFromGenesisCostsTheArchiveNoPacket` | With no state, nothing was undone. |
| **The migration put a wrong packet in the place of the true one.** The first release kept both executions of a block that was rolled back. To drop the wrong copy removed the true one's entry by id, and a wrong send then became its stand-in. | `TestAWrongCopyInAnOldArchiveDoesNotTakeTheTruePacketWithIt` | An entry by id goes only with the copy that it names. |
| **The migration made a lone node give up its data** for one bad old block, with which 0.1.0 ran on. Both indexes' rebuilds read every block as the node's own work. | `TestANodeThatIsAloneMigratesItsHomeThoughABlockIsBad`, on real processes of both kinds | They read as a request does. The damage is mended once a peer can. |
| **One configured peer could be N8's two.** The swarm counted addresses. A peer announces a port on each connection, and an address stays listed. A liar at several outvoted two honest peers. | `TestAListedPeerHasOneVoteHoweverManyAddressesItHas`. It plants the addresses, and does not reconnect | One vote for each key that signs. |

The first three have one root. Truncating at every start assumed that whatever is above CometBFT's state is about to be executed again. That is harmless to an index, which fills itself in from the stored results, and the archive does not.
`TestNoBlockIsMissedAcrossACrash` could not see it, since the truncation is made by another package.

## What held

- **By a run,** with the fixes: all tests of the archive and of `txindex`, the homes of both releases, rollbacks, taking back, a lone node's damage, and one liar about an extension.
- **The kv index's rebuild, by reading.** It sweeps only heights whose block and results it has just read, and nothing prunes meanwhile, so a second run after a kill finds the same heights. A result that is filed under a pruned block stays.
  The fast index has nothing that its blocks lack.
- **The sync machine, by reading it beside the code that it replaced,** branch by branch. No guarantee is gone. Where it differs, it takes data back or checks a setting that the old code did not.
- **Couriers, by reading.** They treat a failed search as they do an empty one: each packet backs off alone, and the others go on.
- **`serving`, by reading.** Of the reactors, only block sync and evidence are declared, where every one used to count. No other was found to read an old block as it receives. `mux` bounds each message before it decodes it.
- **`admit`, by reading.** No error quotes more than scheme, host and port. A key in a host's name is still shown. So is the start of a password with an unescaped `/`, if it then parses as a host.

## The limits

| Limit | Verdict |
|---|---|
| J18: priorities before a disjoint swap | Accepted as a limit of the fault model, and **not as impossible**: attestations would narrow it. It takes a lie by every RPC server that answers the joiner, since one true answer shows it up. It is wider than stated: that joiner also serves the false priorities, and its archive keeps those of the heights before it mended them. |
| N8: two peers that lie together | Accepted. Where the operator names `swarm-peers` by address, no key is checked, so one node under two names is two. |
| N8: compiled code between two readings | Accepted. Only the VM can close it. |
| N9: the kv index's pruned blocks | Accepted. Nothing could check them, and they are the only copy. |
| N1: deliveries by a contract, or from before the window | Accepted. They are gaps, and never empty answers. |
| N1: **Hermes stops clearing a channel at a packet that the node lacks** | Confirmed in Hermes's source, and not run. One failed search drops its whole batch and every later one, so later refunds wait too. It is a loss against 0.1.0, and was missing from the limits. It takes only one packet that has been stuck for longer than the window, on any node whose index lacks it. Hermes tells only an error from an empty answer, and the empty one was the bug, so it is accepted, with `excluded_sequences` or a courier as the way out. |
| N4: a wide search for packets omits cleared sends | Accepted for the searches that relayers make: of one height, or up to the latest. It was wider than its proof, since a stated range was partial too. That now fails, as `TestAJoinersSearchEqualsAnOldNodesOrFails` shows. A node with no index still gives only what can be relayed. |

After an export to height 1, the commitments that were carried over count as lost on a joiner, or on a node that migrates. Wide searches then fail: for acknowledgements until the window has passed, and for sends until they are cleared. That was read, and not run.

## The tests that changed

Those that now expect an error for an empty answer are as strict. So are those that gained flags, a warning, or a restart. The test of a manifest with no chunks reads the last results from the disk, which is as strict about keeping them.
The marked test of J18 is gone, and its successor covers only a chain that has had the module from genesis. `TestANodeMendsAFalseOrderOfProposers` and `TestTwoTrueOrdersCanNameTheSameProposersForLong` stand for the rest.

**Not tried:** a migration of a large index, or of a home with IBC traffic that an old binary wrote; a real wasmd joining.
