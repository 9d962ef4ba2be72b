# T69. A node that restarts itself loses its variables, or makes a new key

Found by the internal test of plain use, January 2027 (user/7), and that of the operator's tools (operator/9).

**How it showed.** After `mv larkspurd larkspurd.old`, a restart dropped every `LARKSPURD_` variable. With the key file removed, it made a new key, and was `ready` with no power. A node that `join` had started wrote its flags over later edits of `config.toml`.

**Cause.** A restart was taken for a start by the operator. The SDK takes the variables' prefix from the program's present name, and CometBFT's habit is to make any key that is missing.

**Fix.** A process that the node starts, in its place or beside it, is handed what makes it the same node (`subprocess/handover.go`): the variables under the program's new name, and the keys, through a pipe, so that they touch no disk. `join` goes straight on to `start` in such a process. An operator's start refuses a home with data that has lost its node key, or its consensus key. A new node key is written durably.

**Tests.** `TestANodeThatRestartsItselfKeepsItsVariablesAndKeys`, and `TestAJoinerThatRestartsItselfLeavesItsSettingsAlone`.

**Cost.** To give a used home a new key, an operator must copy one from a home that `init` has made. A restart still reads the settings files again.

**On the way.** The find suggested only refusing to make a key. A validator whose key is kept off the disk would then have stopped, where a stock node goes on.

**A hole in the fix.** The internal test of these fixes, 9 January, put another key in the file's place, and the restart took that (data2/4). The key that is handed over now always wins, and the first test covers it.

**And a regression.** A home from `init` whose consensus key was deleted could no longer join (data2/6): it had a sign state, and soon had data. A key now counts as lost only in a home that has a log of consensus. `TestAHomeFromInitJoinsWithoutItsConsensusKey` shows it.
