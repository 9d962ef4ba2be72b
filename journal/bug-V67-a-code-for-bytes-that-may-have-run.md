# V67. A node that lacked old blocks could give a code to bytes that had run

Found by [an internal review](internal-review-20-txpath.md#the-limits) (K4-4).

**How it showed.** Only in tests of the package. It needs an upgrade that removes a message, times as nonces, or an application that ignores deadlines.

**Cause.** Any sequence that the account had not reached was taken as proof that the bytes never ran, even with no index or after a failed lookup. And the node itself called bytes expired.

**Fix.** Only the account's very next sequence is such a proof. Otherwise it takes a rival, or a successful lookup in an index of every block, unless the bytes have no transaction's envelope at all. A code for a deadline is only ever the application's own.

**Test.** `TestBytesThatMayHaveRunInABlockThatWasNotSearchedGetNoCode` and `TestOnlyTheApplicationCanCallBytesExpired` fail without it.

**Cost.** A joined or pruned node gives an error, and no code, for an unknown message, and for an expired transaction that is ahead of its turn. A client whose transaction expires while it waits gets an error, and the code when it sends again.

**Not built.** To ask for a whole index every time. After a handoff no node has one, so an expired payment would never get its code.

**Still open.** A later upgrade can make well formed what was refused. What 0.1.0 left in `carried-txs` is still all offered, since that file does not say which had code 0 and which had failed.
