# R6. Discarded blocks of a former chain were served

**Found by** the internal test of incidents, January 2027 (incidents/1).

**How it showed.** A node had once repaired itself. The chain then restarted from an export of an earlier height. At height 4 of the new chain the node served block 42 of the old, with a discarded payment and code 0.

**Cause.** A repair shelves blocks, and some resets leave the shelf. It was tried after any error, even for a height above the tip, and nothing asked whose blocks they were.

**Fix.** A shelved block is served only if the node has reached its height, and no header that it knows contradicts it.
That is not enough for a joiner, which may know no header there, on a chain that kept its id. So a folder also belongs to one genesis: its lowest block must fit the chain's id and `initial_height`,
and the node notes both in a file `CHAIN` when it first opens the folder. Another chain's folder is not served. Nor is it deleted, as it used to be once the new chain had passed its height: it may be the only copy.

Refusing every block that no known header confirms was rejected, since a node would stop serving its own old blocks as they left the archive's window.

**Tests.** `TestBlocksThatAnExportDiscardedAreNotServedFromTheShelf`, which failed before the fix, `TestAFolderStaysWithTheGenesisThatFirstClaimedIt` and `TestAFormerChainsBlocksAreNotDeletedAsReplayed`.

**Cost.** One small file in each shelved block store, which 0.2.0 ignores. A repaired node does not serve shelved blocks above the state that it fetched until it has caught up with them.

**What is left.** A folder that 0.2.0 shelved has no note. If the chain then restarted under the same id from below that folder's first block, all before this upgrade, only known headers tell it apart.
