# F7. Votes could take whole blocks from payments

**How it showed.** One vote that asked for all the gas took each block. Where `max_bytes` was below half of `block-bytes`, small votes did.

**Cause.** Shares were of `block-bytes` alone, and were tested before a transaction was added.

**Fix.** Shares are of the lesser of the two limits, and the first pass adds only what fits within its share. A larger relay gets what payments leave, or [its turn](bug-F5-no-block-takes-it.md).

**Test.** `TestProtocolTxsGetOnlyHalfOfABlockThatPaymentsCouldFill`.

**Cost.** On a busy chain, a relay of over half a block waits some blocks.
