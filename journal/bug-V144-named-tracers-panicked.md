# V144. On the EVM example, named tracers panicked

Found by the internal test of the EVM example, 9 January 2027 (evm5/4).

**How it showed.** `debug_traceTransaction` and its like gave a nil dereference for `callTracer` and `prestateTracer`. The node survived.

**Cause.** Nothing registered go-ethereum's tracers, and it takes an unknown name for JavaScript, for which it had no evaluator.

**Fix.** `examples/evm/tracers.go` imports the native tracers, and gives other names a plain error. It also refuses go-ethereum 1.17's `keccak256PreimageTracer`. By reading, that has no `Stop`, so a timeout would end the node.

**Test.** `TestEthereumClientsGetRightAnswersBeforeAnyHandoff/tracers`.

**Cost.** The EVM's gRPC queries can name these tracers too. There are still none in JavaScript.
