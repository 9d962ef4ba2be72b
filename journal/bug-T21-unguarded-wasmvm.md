# T21. A chain that had not copied the guard for wasmvm was as exposed as before

**How it showed.** It was what was left of [T10](bug-T10-wasmvm-files.md). On such a chain, half a compiled module failed the contract's next call on that node alone.

**Cause.** The guard was a file that each chain had to copy, and nothing checked that it had.

**Fix.** Package `wasmfiles` goes by the VM's layout, and does not link it. Before the node builds the application, it deletes every compiled module, and puts back code whose writing was cut short,
from a copy that it makes before the commit that names that code. The guard is gone from the patch for wasmd, and the example chain no longer deletes its cache. A VM outside the home, with no link to it, is not found.

**Tests.** `TestANodeMendsWhatAKillLeavesOfWasmvmsFiles`, on a node. With the real VM, `TestAHalfWrittenCompiledContractChangesNoResult` and `TestCodeSurvivesAKillWhileItIsUploadedAgain`. All three failed with the mending taken out.
The second used to spoil the module after the application was built, to stand for a chain that does not delete its cache. The example is now such a chain, so the module is spoilt before the start, as a kill leaves it.
The third for a time took the place of `TestUploadingCodeAgainLeavesItsDurableFileAlone`, which only a wrapper of the VM can pass. An internal tester judged it weaker: the file is now written again, and mended afterwards, so the outcome is held and not the means.
So that test is back as it was, and the example chain wraps its VM again. Nothing rests on the wrapper: the third test spoils the file itself, and a chain without one, such as wasmd, still writes the file again and has it mended.
wasmd's `TestAHalfWrittenCompiledContractIsDiscardedAtAStart` went with the guard, and an internal tester saw that nothing else checked where wasmd keeps its modules. `make wasmd-test` now cuts every module in a real node's home in half.

**Cost.** Code takes twice the room, and the first commit after the upgrade copies all of it. Each start hashes it, and each contract is compiled again at its first use. None of that was timed.
