# J3. One RPC server that was down kept a node from joining or mending

**How it showed.** With two `rpc_servers` of which one refused connections, every attempt ended in "no witnesses connected". One that was silent blocked any number of good ones.

**Cause.** CometBFT's `light.Client` needs a witness beside its primary, and waits for every one. `join`'s first questions also shared one deadline among all the servers.

**Fix.** That of [J1](bug-J1-a-false-chain.md): all servers are asked at once, and each proves its own answer. After the first proof the others have 2 s. One that misses that is not
waited for during a minute, and then has twice as long, up to 8 s. Every request has a limit of its own.

**Tests.** `TestANodeJoinsThoughOneOfItsRPCServersIsDown`, `TestANodeThatIsLeftBehindRejoinsThoughOneOfItsRPCServersIsDown`.

**Cost.** A silent server costs up to 8 s in each minute. While only one server answers in time, nobody is there to show up a fork that the trusted block's validators have signed, just as when only one is named.
