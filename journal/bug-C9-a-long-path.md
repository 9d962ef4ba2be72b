# C9. A client that needed more headers than fit a request never crossed

The whole path went in one transaction, and one of over 256 headers was dropped. A path now goes four headers at a time, or fewer if the chain or the budget refuses that many. A search that reaches 256 returns what it has, and the next goes on from there.
`TestAClientThatNeedsManyHeadersIsTakenAcrossTheHandoff` shows it. Each piece waits for its block, and a path that costs more than [the budgets](bug-C3-a-liar-empties-the-account.md) takes more than a day. Paying for a path that has no end yet opened [C19](bug-C19-a-longer-way.md).
