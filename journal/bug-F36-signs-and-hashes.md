# F36. A fast node's search missed negative numbers, and `tx.hash EXISTS`

An internal tester compared 292 calls to a fast node and a standard one, and 25 differed.

| Calls | Difference | Wrong |
|---|---|---|
| 13 | A range over amounts with a denomination finds them, as a subscription does. The `kv` index finds none | Not the fast node |
| 2 | Conditions on two types of event are met by two events. The `kv` index wants one for both | Not the fast node |
| 4 | Two conditions on the height both count. The `kv` index drops one, as on a stock node | Not the fast node |
| 4 | A fractional height is an error | It gives no answer |
| 2 | `tx.hash EXISTS` found nothing. The `kv` index gives an error | **The fast node** |

Reading the two matchers side by side showed one more: `x.y < 5` missed a value of `-3`, which the `kv` index finds.

**Cause.** The fast index used only the matcher of subscriptions, on a transaction's events. That reads no sign, and no event has the hash.

**Fix.** It compares a negative value itself, and takes it that every transaction has a hash.

**Tests.** `TestANegativeNumberIsBelowEveryBound` and `TestEveryTransactionHasAHash` failed before.

**Cost.** None.
