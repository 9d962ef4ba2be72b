# C76. A committed transaction was called passed over

Found by the internal test of the fixes of links, 9 January 2027 (links3/8).

**How it showed.** A counterparty's good endpoint had no index, and its spare had lost its peers. An update was committed, yet the courier showed `refused` and blamed `gas_price`.

**Cause.** The risk that C67 added went by the indexes: none showed the transaction, and blocks had been made.

**Fix.** It goes by state. An endpoint that is five blocks further must say that the transaction's sequence is unused, and none may say that it is used.

**Test.** `TestATransactionThatRanUnseenIsNotCalledPassedOver` failed before.

**Cost.** Two queries of each endpoint for such a transaction. A liar can keep this warning from showing.
