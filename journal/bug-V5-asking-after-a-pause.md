# V5. After a pause, a node never asked the `rpc_servers` that would prove it behind

The 15 s of asking were counted from the block's age, so a node that woke later never asked. It now asks each second for as long as its block is old, even on a chain that is merely idle, and
[refuses meanwhile](bug-V3-cut-off-together.md) whether or not they answer. The test is `TestANodeThatCanReachItsRPCServersGivesNoOldStateAsTheLatest`.
