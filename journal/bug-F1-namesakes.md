# F1. Two transactions that shared eight bytes of hash filled the mempool

**How it showed.** When one of such a pair was committed, a pool that held the other took its own for executed, and moved that account's line one past the state.
All behind it then failed in every block, for no fee, and stayed. The twin of a committed transaction also got a yes.

**Cause.** An ID was the first eight bytes of the hash, and a line's base was inferred from a result.

**Fix.** An ID is the whole hash, in memory and on the wire. After a block, each line's base is read from the state. What fails for its sequence while it is first in its line is dropped.
The channel is now `0x77`, so that an older node is spoken to as a stock one. On the same channel it could have read the marks and not the offers.

**Tests.** `TestABlockWithANamesakeDoesNotLeaveAnAccountsLineStuck`, `TestAPaymentGetsNoYesBecauseItsNamesakeIsInABlock`.

**Cost.** An offer takes 34 bytes instead of 8, and the set of recent transactions and each peer's lists four times the memory. For that reason receipts keep track of only 32,768 of a stranger's offers. Each commit reads one account for each of its transactions.

**On the way.** With an array in the message, every connection broke at its first message: CometBFT clones a message before it reads into it, and the generic merge panics on arrays. `Message` has its own `Merge`.
