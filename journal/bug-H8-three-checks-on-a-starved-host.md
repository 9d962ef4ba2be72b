# H8. Three checks that failed a correct product on a starved host

**Found by** CI, 10 January, while the host withheld about a third of the CPU.

## The audit did not know that a set waits for a renewed opt-in

**How it showed.** `TestTheChainFollowsAStockChainAndComesBack` failed checks 1.5 and 5.6. The first set gave a validator 37.53% of the power, and the audit found 36.19% due. That looked like a wrong answer.

**What the record shows.** The third validator's opt-in had proven a stake of 96.

| The hub's height | Its three powers | Proven in block | Its delay ends at | The second's capped share |
|---|---|---|---|---|
| 38 | 599, 301, 100 | 59 | 69 | 37.53% |
| 44 | 609, 283, 108 | 71 | 81 | 36.19% |
| 45, the third's opt-in again | | 74 | 84 | |

The swap was in block 82. The set of height 44 gives the third over a tenth more than 96, and its new opt-in came 1.8 s into that set's delay of 2 s. So the module held that set back until block 84, as it is meant to, and seated exactly the shares of height 38.
That is what 5.6 promises. The audit took only the newest set whose delay had ended.

**Wrong guesses.** The first guess was that the module had counted the third for its stake and a tenth, and the second that the swap had failed to wait. The ratio of the two uncapped seats, 3.01, ruled out both.

**Fix.** The audit also takes the set before, but only while all three conditions of that wait hold by the hub's own record. The failed record now has no seat that is not due. `TestAnEarlierSetCountsOnlyWhileTheNewestAwaitsARenewal` breaks each condition in turn. The guide now states the wait.

**Left.** The audit still fails a seat that counts for its stake and a tenth, which takes a minute with no courier while a stake grows by that much.

## A joiner's count of bytes was read after it had restarted

`TestANodeJoinsAndSaysThatOlderTransactionsArePruned` read the count once the joiner was ready. A starved joiner had fallen far behind and restarted itself, and the count is of one process. The test now reads it when the state has been fetched, and asserts the same.

## A wallet's test depended on timing and on a free port

`TestAFixedWalletSendsOnceAndMovesOnlyWhenItsNodeIsGone` failed once, and its log was not at hand. It passed 64 runs of 64 on two crowded cores, so **the cause is not known.** By reading it had two flaws, and both are mended:

- Its dead node was a port that had just been closed, which another test's server could take. The port is now reserved.
- It allowed ten payments to that node after the last entry that the record had flushed, which may be long before the node left. It now allows none that was due after the node left.
