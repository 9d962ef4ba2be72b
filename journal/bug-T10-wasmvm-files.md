# T10. wasmvm's files did not survive a kill

**How it showed.** Uploading the same code twice emptied its committed file and wrote it again. Half a compiled module failed the contract's next call on that node alone.

**Cause.** wasmvm writes both in place, and syncs neither.

**Fix.** The example chain and the patch for wasmd wrap the VM, which only checks and charges for code that it has. The patch now also deletes the compiled cache at each start, as the example did. The library does not link wasmvm, so other chains must copy that file.

**Tests.** `TestUploadingCodeAgainLeavesItsDurableFileAlone`, and `TestUploadingCodeComesToTheSameWhetherTheNodeHasItOrNot`. `TestAHalfWrittenCompiledContractChangesNoResult` first spoilt a module after the start, which fits only a cure inside the VM. It now spoils one before the start, and calls the contract. Its first form is kept for [T21](bug-T21-unguarded-wasmvm.md). `make wasmd` checks that wasmd discards its cache.

**Cost.** wasmd compiles each contract again at its first use after a start, and pinned ones as it starts.
