# T10. wasmvm's files did not survive a kill

**How it showed.** Uploading the same code twice emptied its committed file and wrote it again. Half a compiled module failed the contract's next call on that node alone.

**Cause.** wasmvm writes both in place, and syncs neither.

**Fix.** At first the example chain and the patch for wasmd wrapped the VM, and deleted its cache, which other chains had to copy. The node now sees to both files for any chain: [T21](bug-T21-unguarded-wasmvm.md) has the tests and the cost.
The example chain still wraps the VM as well, so that it never writes such a file again (`TestUploadingCodeAgainLeavesItsDurableFileAlone`).
