# A14. One node that was behind made the tools report a stall

**How it showed.** Found by an internal tester of the operator's tools. Given a node that was catching up and then a good one, `status`, `doctor` and `propose` said that a running chain had made no block for 38 s.
`trust` printed that node's old block as a recent one.

**Cause.** The time came from the first node's last header, and the height from the second, since the first refused the query. `trust` took the least height, whatever its age.

**Fix.** The header now comes from a node that has reached the height of the answer. `trust` fails if one server is over five minutes behind another, and says how old the block is if all are, since that may be a stall.

**Tests.** `TestANodeThatIsBehindDoesNotMakeTheChainSeemStalled` and `TestTheBlockOfANodeThatIsFarBehindIsNoAnchor` failed before.

**Cost.** A server that is far behind must be left out of `trust`.
