# K1. Many accounts use up the budget for packets (open)

**Open.** A stranger with 250 funded accounts takes every share of a budget's reserve, and the link then depends on its relayers for the day. `TestAStrangerWithManyAccountsCannotStarveOtherSenders` shows it, and is marked as expected to fail.

No bounded budget can serve every sender. A new honest account and a stranger's new account send the same packet, so whatever rule pays for the one pays for the other, and enough of them reach any bound. Without a bound the stranger empties the account instead, and the handoff header is lost too.

In full: a budget pays for at most N packets a day. A stranger has N + 1 accounts each do just what the honest one does, from as long before as the rule looks back. The courier sees the same chains whichever is the honest one, and leaves one waiting.
So neither history nor escrow can help, beyond setting a price. Fair order would turn that into delay, but into no bounded one: a stranger who sends 2N packets a day makes the queue a day longer each day, and packets have deadlines.
What saved [the handoff header](bug-C23-clients-behind-a-strangers.md) is that it is wanted once, by a list that is known beforehand. Packets are not.

**An attempt.** That argument leaves room between the accounts that it takes and N, so two rules were written and run: a share is a 250th of what is left and not of the whole reserve, and the last three quarters of a reserve take no message dearer than a header and a transfer.
These are the accounts that then used up a budget of 500 million gas.

| Gas of each packet | Now | With both rules |
|---|---|---|
| 200,000 | 247 | 552 |
| 1 million | 247 | 247 |
| 1.3 million | 189 | 189 |
| 2.5 million, and less once that is refused | 99 | 167 |

The test passed, since its stranger has 300 accounts and cheap packets. But a stranger chooses its packets, and one sent alone with a large set's header costs what an honest one does. So the bug stayed, while honest senders got less. The rules were not kept.

It has been made dearer. No message may take over 2.5 million gas of a reserve ([C11](bug-C11-the-reserve-for-refreshes.md)), so by arithmetic it takes about 100 accounts with dear packets, where it took 65. Updates of clients have other budgets, and are not starved.
