# V142. On the EVM example, `ecrecover` panicked

Found by the internal test of clients, 9 January 2027 (clients5/7).

**How it showed.** Any call of address 1 failed with `precompiled contract not stored in memory`.

**Cause.** The example gave its keeper no precompiles, and cosmos/evm takes Ethereum's own to be always there.

**Fix.** Both versions' keepers get go-ethereum's.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/ecrecover`.

**Cost.** It changes what such a transaction does, so a chain that copied the example takes it at the upgrade's height.
