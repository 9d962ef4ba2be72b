# B180. Transactions that awaited their turns hid all behind them

**Found by** [an internal review](internal-review-37.md) of the fix of B103, which caused it.

**How it showed.** In a backlog, with blocks of 20 payments, 25 packets rightly waited for their turns. A vote behind them waited 44 blocks, where 0.4.0 took two, and missed its voting period.

**Cause.** To bound its work, a pass over the queue ended once it had skipped a block's worth. The skipped stay at the head, so every proposal ended at the same place.

**Fix.** The bound is on the questions, and not on the pass. Each transaction is asked about once, whatever came before it. Of those that were unpaid then, a pass asks again about a block's worth, and steps over the rest.

**Cost.** A pass can walk a whole class of the queue. A transaction that was unpaid, and has been paid since, can wait for its turn if over a block's worth of unpaid ones are ahead of it.

**Test.** `TestTransactionsThatAwaitTheirTurnsHideNoneBehindThem` failed before, with the vote in the eleventh block.
