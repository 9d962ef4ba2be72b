# V62. A sped-up Ethereum payment was accepted on no disk

Found by the internal test of adopters, January 2027 (adopters/10).

**How it showed.** With no other node up, a replacement got its hash in 0.1 s. After a restart, the one that it replaced was committed.

**Cause.** cosmos/evm v0.6 takes `ErrNonceLow` for a yes, as it does `ErrNonceGap`. The example called `Keep` only for the second.

**Fix.** It calls `Keep` for both. A chain that copied that file must copy it again.

**Test.** `TestAReplacementIsNotAcceptedOnOneNodesWord`, on real nodes.

**Cost.** A replacement waits for a receipt.
