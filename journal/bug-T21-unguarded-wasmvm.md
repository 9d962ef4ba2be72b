# T21. A chain that has not copied the guard for wasmvm is as exposed as before

**Open.** It is what is left of [T10](bug-T10-wasmvm-files.md). The library does not link wasmvm, so the guard is a file that each chain copies, and nothing checks that it has. Without it, a kill can leave half a compiled contract, whose next call then fails on that node alone, as on a stock node.

**Test.** `TestAHalfWrittenCompiledContractChangesNoResultOnAChainThatKeepsItsCache` is expected to fail.
