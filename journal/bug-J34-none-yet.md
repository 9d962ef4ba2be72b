# J34. A joiner took "none yet" for a denial

**How it showed.** Found by an internal tester of [J29](bug-J29-joiners-that-name-each-other.md)'s fix. The only server with a packet's event was down. One joiner named it, and a second named the first. The second said for good that there was no such packet.

**Cause.** J29 counted "none, and still asking" as a denial, so that nodes that name each other would not wait for ever.

**Fix.** That answer also says at how many removes the nearest server is that has not answered. The asker keeps its gap, and says one more. While a server is down, the numbers stand still. In a ring that waits only for itself they grow, and 8 counts as a denial.

**Test.** `TestAGapLastsWhileAServersServerIsDownAndEndsInARing` fails without the fix.

**Cost.** A ring takes up to eight rounds to end, each of at most 15 s, and a node asks that often while it waits only through others. A line of over eight joiners, each of which names only the one before, passes for a ring.
