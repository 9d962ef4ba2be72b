# B84. Ethereum sends that waited took all the CPU

**Found** by an internal review of 0.4.0, in the EVM example.

**How it showed.** One client sent 30 batches of 1,000 copies of a transfer whose nonce was ahead, and hung up. The validator then made 1 to 5 blocks a minute, in place of 56.

**Cause.** Each send had a goroutine, which hashed the stores' roots every 20 ms to see whether a block had come, and offered its transaction again after each. Nothing bounded them.

**Fix.** One goroutine wakes the sends whose nonce a block has used. Another offers each account's again, once each and in the order of their nonces, and stops at the first gap. So what cannot run costs no CPU. At most 4,096 wait. Beyond that, the account that has most is told at once that its last `may still run`. Batches start no more goroutines than that and 256, and none once their client has gone.

**Measured,** once, on two cores: 59 blocks came in the minute after that flood, on 0.1 cores. The offers in order also mend a batch of one account's 1,000 transfers, which took over 72 s at blocks of 5 s, and now 11 s.

**Not done.** A send does not end when its client goes, since cosmos/evm drops the call's context.

**Test.** `TestOnlySoManySendsWaitAndTheAccountWithMostGivesWay`.

**Cost.** One more file to copy, `waiting.go`.
