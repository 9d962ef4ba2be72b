# A4. The conformance test passed applications that fail at the switch

**How it showed.** Two oracles that lose their prices, a module that halts on the first missed vote, and a chain with no governance all passed.

**Cause.** The test looked only for errors that fail a block, and every vote in it was a commit.

**Fix.** It has four validators, and a listed one misses a vote, votes for no block and signs twice. It traces the stores, and fails on any read of staking's index for a listed address, whatever became of the error. For that, `ValidatorStore` now asks the module first. It refuses x/gov's account as the authority where there is no x/gov.

**Tests.** The four tests in `changeovertest/staking_test.go` that are not A2's.

**Cost.** An application that rightly copes with such a lookup must say so, with `CopesWithoutStake`. Our own depinject test application had no x/gov, and needed an authority.

It still cannot find a lookup in a message that it does not send, so an EVM is caught only if it is given one of its transactions.
