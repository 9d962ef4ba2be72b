# B64. One fee allowance, or one coin, defeated `recover`

**How it showed.** An internal review let an allowance expire in the stall, on wasmd. Another run sent a coin to x/gov's account, on SDK 0.50. Each time the command blamed the daemon, and no flag helped.

**Cause.** A running chain may hold what its modules refuse to start on. x/feegrant refuses an allowance that has expired, and x/authz a grant that expires at that very time. Up to SDK 0.50, x/gov wants its account to equal the deposits.

**Fix.** Allowances and grants that end by the start are left out, as the chain would have pruned them. If x/gov refuses, the surplus goes to the community pool. The output says both. The first trial now runs at the time of the stall, so another module's quarrel with the new time is not blamed on the daemon.

**What else was weighed.** To keep the old genesis time would let the first block receive a packet that has been refunded. To move the surplus always would empty an account that later SDKs accept, and that some chains use as a treasury. To burn it would lose coins.

**Cost.** One more trial if x/gov refuses.

**Tests.** `TestGrantsThatExpireByTheStartAreLeftOut`, and `TestWasmdOnSDK50RestartsWithoutALostValidatorAndSettlesItsPackets`.
