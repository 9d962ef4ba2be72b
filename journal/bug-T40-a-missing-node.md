# T40. A missing IAVL node or block panicked, and was not mended

**How it showed.** Found by an internal review of [T34](bug-T34-files-of-two-times.md)'s fix. If entries were gone from a database whose checksums all held, the node panicked where it needed one, at every start, with sound peers at hand.
That takes a tool that deletes entries, or a backup that was unpacked over a database and then opened by a program without T34's check.

**Cause.** LevelDB says only that the key is absent. IAVL or CometBFT then fails, beyond the wrapper that notices damage.

**Fix.** A failure is no proof, since a wrong binary fails in the same places. So after a start has failed, the node goes by the database alone: each store that its last commit names must have its root, and, if the failure speaks of a missing node, as many keys as that root counts.
If not, it is damage like any other. Every start also looks for the blocks that it is about to execute, and for the last commit.

**Tests.** `TestANodeThatLacksAPartOfItsTreeOrOfItsBlocksIsMended` fails without the fix. `TestOnlyAHoleInTheLatestVersionIsDamage` has the sound databases, and a hole below the root. On real nodes such a hole was mended this way in one run, and in another by [J27](bug-J27-a-refuted-node.md), since the SDK only logs a write that fails.

**Cost.** A start that fails for a missing node reads the whole state. A running node that meets the hole stops, and is mended at its next start. Nothing looks for a hole that no start meets, as on a stock node.
