# F19. Forged payments kept the front of the waiting list

**How it showed.** Found by an internal tester of the mempools, at 80a8359. One address sent the same batch of badly signed payments again and again, on 20 connections. Ten wallets of ten were told `mempool is full` for 75 s, by a mempool that was 60 to 70% full.

**Cause.** [V13's waiting list](bug-V13-full-mempools.md). A ticket wore out only by what it brought in, so a forger's was the oldest for good. Any number of requests could show it at once, and while anyone waited, a half-full mempool counted as full.

**Fix.** The list is gone, and was never released. A ticket went by an account's own word, before any signature was checked, so a stranger could always make up more.

**Test.** `TestForgedPaymentsKeepNobodyFromAMempoolThatHasRoom`, in `node`.

**Cost.** Room in a full mempool is a race again, as on a stock node.
