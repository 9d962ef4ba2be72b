# M20. BlockSTM split a chain in three ways

**Found by** the internal test of adopters, January 2027 (adopters/1). The test that was written for it found the other two.

**How it showed.** With BlockSTM on half of the validators, the first block of leases halted the chain.

**Cause.**

1. The runner keeps the stores that it was made with, and takes any other for the first of those. `Install` mounts ours later.
2. Bytes that do not decode used no gas under BaseApp's own runner, and 1,180 under BlockSTM. The next header covers that, so any proposer could split the nodes.
3. On SDK 0.54, its estimates panic on a fee that has no payer, in a goroutine where nothing recovers.

**Fix.** As each block begins, `cosmos.MendBlockSTM` finds the runner, through any structs that wrap it, and adds our stores. It gives the estimates a decoder that refuses what would panic. It also has each execution decode its transaction first, as BaseApp's runner does. By reading, that ends a fourth difference: a message that its handler had changed was run again as changed.

**Tests.** `TestNoSettingOrKindOfNodeDecidesAResult`, in its four setups with BlockSTM.

**Cost.** With estimates on, a transaction is decoded at least twice. This was not measured.

A refusal in `Load` would have broken chains that follow the SDK's guide, and missed a runner that is set afterwards. A runner that is hidden in a closure cannot be found, and its author must list our stores.
