# K3. Nothing was carried over a connection with a delay

Each attempt proved against a new header, so the delay never passed. On that refusal the courier now sends the header alone, keeps its proofs, and sends them when the delay is over. It reads the delay again as it waits, in case an endpoint lied.
`TestPacketsOfAConnectionWithADelayAreSettled` shows it. That direction of that connection carries nothing else meanwhile, and a restart begins the wait again.
