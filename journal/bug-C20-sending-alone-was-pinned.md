# C20. A liar could spend honest endpoints' last resort for the provider's messages

For set updates and evidence, only the sending kept to one endpoint. A liar showed a packet as wanted and called it too large to go with its header. The header then went alone, through the next endpoint in turn, which took it and was charged.

Now a whole pass of the relay, and all the work on one piece of evidence, keeps to [one pair of endpoints](bug-C19-a-longer-way.md) once the common budget has refused, and for 90 s at most. A transaction outside such a step has no last resort.
`TestAPassOfTheProvidersRelayIsChargedToTheEndpointThatItRead` and `TestAStepIsChargedToTheEndpointThatItRead` show it. The first refusal now costs one more pass.
