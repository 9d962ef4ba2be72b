# B161. Admitted payments waited over a minute on a chain of small blocks

**Found by** an internal review of 0.4.0, on real nodes.

**How it showed.** With room for 12.5 payments a second and 25 offered, the queue stayed near 1,000, which is 80 s of blocks. On another chain, batches from single accounts waited 12.5 s in the median, where single calls waited 2.6.

**Cause.** The door counted transactions, and always let 1,000 wait, whatever blocks held. It took its rate from the wait of each request's first transaction, which a block takes ahead of the queue.

**Fix.** It [measures the queue against what blocks commit](the-queue-in-blocks.md), and against the chain's limits on bytes and gas. On the first chain, whose blocks take 4 s, the median is now 8 s and the longest 11.4. The batches wait 2.3 s, and 2.5 at most after the first ten seconds. The host withheld 7% and 2%.

**Cost.** A chain of small blocks refuses a burst that it used to queue.

**Tests.** `TestWhatIsAdmittedToAChainOfSmallBlocksWaitsUnderAMinute` was marked as expected to fail. `TestOnlyTheOldestProbeShowsWhatBlocksPassOver` and `TestAWaitForAPredecessorIsNotTimed` cover the batches.
