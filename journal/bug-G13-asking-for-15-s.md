# G13. A cut-off group stopped asking its RPC servers after 15 s

This is a twin of [V5](bug-V5-asking-after-a-pause.md), and [V3](bug-V3-cut-off-together.md)'s rule is its cure. The test is `TestANodeCutOffWithItsSentryAsksItsRPCServersForAsLongAsItsBlockIsOld`.
