# V2. A courier's own gas estimate made it shun an innocent sender

An acknowledgement that needed no header ran out of gas, and its sender was left to other relayers for an hour. The simulated draft had no fee, so the gas of paying one was left out.

The draft now has the fee for one unit of gas. And a single message that runs out of gas is tried once more with the whole of its allowance, before its sender is blamed.

`TestAnAcknowledgementThatNeedsNoHeaderCostsItsSenderNothing` and `TestOneEstimateThatFallsShortCostsASenderNothing` show it. A packet that is made to run out of gas now costs one more transaction, within the budget.
