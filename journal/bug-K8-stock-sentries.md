# K8. Behind stock nodes, a stall can need an operator (open)

Not fixed. No roll call crosses a stock node. A validator that may have lost a lock there waits (`TestAWipedValidatorBehindStockSentriesHelpsToEndAStall`, marked as expected to fail).

**The guard cannot cure it.** Take four equal validators. A has committed a block that B and C precommitted, and is away. B is wiped behind a stock sentry. In one history C is sound. In the other C is wiped too, behind its own.
Until C signs again, B is sent the same votes and blocks in both, and a C that is sound may be silent only because it is waiting for B. So if B signs in the first, it signs in the second, and so does C, and with D they commit a second block.
To tell the two apart, B and C must hear from each other before they vote. A stock node passes on only votes, proposals, blocks, evidence and transactions. A key has one vote for each step, and in a stall the sound ones have cast theirs.

That leaves transactions, which a stock node passes on only if the chain's application accepts them. It would take a new kind, free of fees, in the module of every chain, and they would be lost whenever a mempool is full. That is a new feature, and was not tried.

Until [G22](bug-G22-forgot-and-left.md) such a key did sign once it had seen fresh votes from a quorum. That let two of them sign uncounted, so it now waits then too.

A key that has lost nothing goes by its persistent peers' heights, and by those of other stock peers only if no peer has a guard. To go by any dialled stock peer would let a stranger mislead a restored node into signing twice.
So list the stock nodes that join the validators, or run one sentry with the guard.
