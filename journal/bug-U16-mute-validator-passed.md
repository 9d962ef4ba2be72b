# U16. Whether a validator voted again was not checked

**How it showed.** By reading: a guard that withheld its votes for good passed, if its node followed the chain.

**Fix.** `comeback` asks each seated validator at the tip for a vote in the last 30 s or five blocks, and since its last fault. It first has the time that a node has to catch up, and 30 s in its seat. The drain waits for the vote.

**Test.** `TestASeatedValidatorMustVote`.

**Cost.** The drain may be longer.
