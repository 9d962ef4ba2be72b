# G74. After a failover, cut-off nodes served an old state as the latest

Found by the internal test of the record, January 2027, as record3/6.

**How it showed.** A site with half of the power was cut off, and a standby elsewhere took over one of its keys, on the same remote signer. 27 blocks later the site's nodes still said that they were current, and gave an old balance.

**Cause.** A third of the power said in its pulses that it had helped to decide no block. The holder could not know that: a standby on its signer votes with no lease, and a pulse is signed under a warrant.

**Fix.** With a remote signer, a pulse says so only if the signer has given this node's last signature in the last 3 s. While a block is late, it is asked to repeat that once a second. It refuses once a standby has passed it, and silence counts as a refusal.

**Tests.** `TestAHolderLearnsFromItsSignerThatAStandbyHasVoted`, and a case in the pulses' own table.

**Cost.** Those requests. A validator whose signer is away, or repeats nothing, no longer helps nodes to answer in a stall.

An override beside a holder that still runs with a local key has the same effect, and nothing can tell that holder: [G84](bug-G84-an-override-beside-a-running-holder.md).
A replaced holder also counted in the quorum probe as having stayed: [G82](bug-G82-a-replaced-holder-stayed.md).
