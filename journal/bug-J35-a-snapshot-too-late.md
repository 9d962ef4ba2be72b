# J35. A stall at the height of a sentry's snapshot still never ended

**How it showed.** Found by an internal tester of [J30](bug-J30-a-sentry-without-a-snapshot.md)'s fix. The sentry made its ordinary snapshot of the chain's last block. No joiner could use it, and the sentry made no other.

**Cause.** Any snapshot counted, though a joiner needs the two blocks after it.

**Fix.** Only one with those blocks counts. In a stall, a node that has no such snapshot deletes its later ones, since the SDK makes none below another, and then makes J30's.

**Test.** `TestANodeOnIAVLJoinsAChainThatHasStalledAtItsSentrysSnapshot` fails without the fix.

**What failed on the way.** An internal tester of this fix restored a backup, and the node deleted its snapshots from above that height, which were the only record of a later payment. A node that has such a snapshot now deletes none, and makes none.
`TestANodeInAStallKeepsASnapshotFromAboveItsHeight` failed before.

An internal review saw that it deleted before it knew that it could make another, and tried once. The SDK forces that order. But it now first opens the state that it needs, which no test shows, and tries every 5 s: `TestANodeInAStallTriesAgainToMakeItsSnapshot` failed before.

**Cost.** The node's newest snapshot is then up to two blocks older.
