# F13. A listed peer that lied brought about a false yes

**How it showed.** One receipt from a listed peer, which need be no validator, had a node say yes though no validator held the transaction.

**Cause.** A receipt was an unsigned count, which each hop translated. Nothing in it could be checked.

**Fix.** A yes comes only once a block has run the transaction. [Receipts](a-third-holds-it.md), marks and doubts are gone. Signed ones would have mended this alone, and not [F14](bug-F14-padding.md) or [F8](bug-F8-stale-log.md).
What a block fails without using its sequence gets no yes either, since that result is not final. Its client, like one that waits a minute in vain, is told that the outcome is unknown.

A courier signs one transaction after another on one key, and would have got one a block. So it asks for the node's refusal alone, with `hasty`, and looks for the block by itself as it always has.

**Tests.** `TestAListedPeerCannotVouchForValidatorsThatItIsNot`, which failed while it could send a receipt, the others in `await_test.go`, and `TestACourierSendsItsNextTransactionWithoutWaitingForABlock`.
The tests that wanted a yes in a stall now want none, and that what the node kept is saved all the same.

**Cost.** Nobody gets a yes in a stall. A client that waits for each answer, as Hermes does, gets one transaction a block. A node that stops meanwhile leaves its clients with no answer.
Each waiting call keeps a connection, and an address that holds five sixths of them is refused. Two validators handed over to two, once each, with everything on five cores:

| Offered | | Saved/s across the switch | Median wait | Slowest | Refused or lost |
|---|---|---|---|---|---|
| 600/s | With receipts | 599 | 0.64 s | 1.43 s | 0 |
| | Without | 602 | 0.66 s | 1.38 s | 0 |
| 1,500/s, which overloads those cores | With receipts | 1,235 | 12.6 s | 35.1 s | 0 |
| | Without | 1,225 | 9.3 s | 31.3 s | 0 |

All passed their audit. In an earlier trial at 200 a second, with the new set paused for 20 s, 157 payments were refused with receipts and 302 without, and none was lost.
