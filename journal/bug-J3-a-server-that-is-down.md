# J3. One RPC server that was down kept a node from joining or mending

**How it showed.** With two `rpc_servers` of which one refused connections, every attempt ended in "no witnesses connected". One that was silent blocked any number of good ones.

**Cause.** CometBFT's `light.Client` needs a witness beside its primary, and waits for every one. `join`'s first questions also shared one deadline among all the servers.

**Fix.** That of [J1](bug-J1-a-false-chain.md): all servers are asked at once, and each proves its own answer. For what only guides a download, the others have 2 s after the first proof. One that misses that is not
waited for during a minute, and then has twice as long, up to 8 s. Every request has a limit of its own.
The answer that the node starts from waits for them all.

**Tests.** `TestANodeJoinsThoughOneOfItsRPCServersIsDown`, `TestANodeThatIsLeftBehindRejoinsThoughOneOfItsRPCServersIsDown`.

**Cost.** A silent server costs up to 8 s in each minute, and 10 s at the end. One that drips can make that 30 s. While only one server answers at all, nobody is there to show up a fork that the trusted block's validators have signed, just as when only one is named.
