# V99. One account's free transactions took most of a core on every node

Found by the internal test of other chains and their clients, 9 January 2027 (clients/11).

**How it showed.** On cosmos/evm v0.7, 5,000 transfers behind a gap took three nodes from 5% of a core to 70% or more, even after restarts.

**Cause.** That of [V98](bug-V98-a-gap-kept-the-old-set.md). Nothing was refused, so nothing rested or lapsed. Each offer also had the pool check the account's whole queue.

**Fix.** V98's. `CheckTx` also refuses, without troubling the pool, what that has no room to queue. The JSON-RPC server gives no hash for a nonce more than `global-queue` ahead, 1,024 by default, so one account cannot fill the log.

**Test.** `TestWhatWaitsForAMissingNonceLeavesTheMempoolAndRunsLater`, on real nodes.

**Cost.** A client that runs further ahead than that gets an error. Twenty funded accounts can still fill the log for an hour, and broadcasts then wait for their blocks.

**Not built.** To refuse at 64. A burst that arrives out of order would get errors for payments that custody gets through today.
