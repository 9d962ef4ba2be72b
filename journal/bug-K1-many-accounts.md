# K1. Many accounts use up the budget for packets

**Open.** A stranger with 250 funded accounts takes every share of a budget's reserve, and the link then depends on its relayers for the day. `TestAStrangerWithManyAccountsCannotStarveOtherSenders` shows it, and is marked as expected to fail.

No bounded budget can pass that test. A new honest account and a stranger's new account send the same packet, so whatever rule pays for the one pays for the other, and enough of them reach any bound. Without a bound the stranger empties the account instead, and the handoff header is lost too.

It has been made dearer. No message may take over 2.5 million gas of a reserve ([C11](bug-C11-the-reserve-for-refreshes.md)), so by arithmetic it takes about 100 accounts with dear packets, where it took 65. Updates of clients have other budgets, and are not starved.
