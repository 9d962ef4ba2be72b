# T54. After `rollback --hard` of an upgrade, the node executed it again on its own results

Found by an internal tester of adoption.

**How it showed.** On stock IAVL, the former binary rolled back the block that adopted the module. The new one then came to a wrong app hash for that block, and exited once it was refuted.

**Cause.** The former binary does not mount the stores that the upgrade added, so they stayed. A start looked for such stores only if it had a block above the state, which `--hard` removes, and took them only if they had a single version.

**Fix.** Every start deletes a store that the last commit does not name, if all that it holds is of later heights. A store that an upgrade has removed has earlier ones, and stays.

**Test.** `TestAStoreThatARollbackPassedOverIsDropped` failed before.

**Cost.** A few reads at each start. The new binary's `rollback` of such a block still ends with an error ([T38](bug-T38-half-a-rollback.md)), and with `--hard` is [refused](bug-T56-a-refused-rollback.md).
