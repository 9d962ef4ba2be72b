# U3. False results from an honest node passed

**How it showed.** A node that said that a successful payment had failed, or served a block without its events, passed.

**Cause.** The audit picked one answer for each block, and read no other.

**Fix.** 1.7 holds the results and events of every honest answer against that one.

**Test.** `TestAnHonestNodesOwnResultsAreHeldAgainstTheChain`. The tests' `editResults` now edits every copy of a block, since copies that differ are a violation of their own.

**Cost.** None that we measured.
