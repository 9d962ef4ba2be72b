# J29. Joiners that named each other refused packet searches for ever

**How it showed.** Found by an internal tester of the storage and joining fixes. State had a commitment whose event nobody had. Two joiners had each other among their `rpc_servers`, or one had itself. Every server was up, and yet they said `catching up` to a relayer's search for good.

**Cause.** Since [J23](bug-J23-a-server-that-never-denies.md) a node with a gap refuses a search for several packets, and a gap lasts until every server has answered just such a search.

**Fix.** A node that is ready and has a gap still refuses, but its error says whether it holds any packet that matches. "None" counted as its denial, and since [J34](bug-J34-none-yet.md) does so only in a ring. At "some" the asker halves its search, down to one packet, which is always answered.
To count any refusal of a ready node as a denial would have been shorter, but would lose the packets that it does hold.

**Test.** `TestAServerThatHasAGapSaysWhatItHolds` fails without the fix.

**Cost.** Up to two searches for each missing packet, within the same minute for a page. A node does not learn of a packet that its server gets only after denying it.
