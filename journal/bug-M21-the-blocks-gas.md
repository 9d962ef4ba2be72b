# M21. A fast node's payments were missing from the block's gas

**Found by** the internal test of adopters, January 2027 (adopters/2). The review of dependencies found it too.

**How it showed.** On SDK 0.54 and 0.55, an end blocker that stored `ctx.BlockGasUsed()` split fast from standard nodes at the first payment.

**Cause.** BaseApp adds the results' gas up before `EndBlock`. The fast node put its own results in afterwards, from a listener. Its handlers also saw `MsgIndex` as -1.

**Fix.** On those SDKs the results go in from a `TxRunner`, before anything reads them. If the application sets a runner of its own, every transaction is left to BaseApp. Adding the gas in a wrapper of the end blocker was considered: any wrapper outside ours would still have seen the wrong sum.

**Tests.** `TestNoSettingOrKindOfNodeDecidesAResult` has each handler and blocker emit the answer of every getter of its context, found by reflection, so that one which a later SDK adds is compared too.

**Cost.** An application with its own runner loses typed payments.
