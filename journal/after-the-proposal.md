# After the proposal: trees, execution and results

## Checkpoints

Reading each patch back was three quarters of a checkpoint. Checksums in memory took checkpoints from 82 µs a payment to 17 in `BenchmarkSteadyState`.
