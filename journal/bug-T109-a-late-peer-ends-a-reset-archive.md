# T109. A reset archive gives up its history if its full peer is late

Found by the internal test of the fixes of data, 9 January (data5/6).

**How it showed.** One configured peer had pruned, and the one with every block was down for 15 s. The archive fetched a state, and lacked its first 66 blocks. Another reset, with that peer up, replays them.

**Cause.** `Retention.Forbids` allows any skip by a node that holds no block.

**Fix.** A node that starts from genesis in order to have every block and state notes that, and then logs `Cannot catch up` and waits, as it does once it has a block. Each start with no state decides it anew, so nothing more is stored.
The rule is not in `Forbids`, since two others hold no block and must stay free to fetch a state: a node that has just fetched one, and one that replays as a repair, with its history on the shelf.

**Test.** `TestAResetArchiveWaitsForThePeerThatHasEveryBlock`, which also kills the waiting archive, and then starts the late peer.

**Cost.** A new node with `pruning = "nothing"`, `min-retain-blocks = 0` and state sync off waits too, if all its peers have pruned. Its log says what to do.
