# K4. The doctor passed a gas price that a link would refuse

A `gas_price` under a node's minimum first showed when L was refused. The doctor now asks an endpoint of each chain for its minimum, and reports a lower price, or another denomination, as a problem. `TestAGasPriceBelowAnEndpointsLeastIsFoundBeforehand` shows it.

The doctor also reads how far a wasm client has come, from the wrapper that every such client has, and names one that lacks the handoff header. `TestHowFarAWasmClientHasComeIsRead` and `TestAWasmClientIsJudgedByItsHeight` show it, with a state written by hand. Its expiry is known only to its code.

It does not see a fee market's price, or the minimum of a node that does not serve that query. Whether a node serves the state, or a silent key has a node, cannot be known by RPC.
