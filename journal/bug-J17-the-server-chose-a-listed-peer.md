# J17. Without `--peers`, the RPC server chose a listed peer

**How it showed.** The server named any id at any host, and `join` wrote it to `persistent_peers`.

**Cause.** That was the only way to have a peer dialled until it answers, and it also makes the peer believed.

**Fix.** It goes to `seeds`, and is noted in `config/hearsay.json`. The node keeps dialling it for as long as it is among the seeds, and treats it as a stranger.

**Tests.** `TestAnRPCServerCannotChooseWhomANodeLists`. `TestJoinDoesNotListWhoeverIsConnectedToTheRPCServer` asserted that the server is listed, and now that nobody is.

**Cost.** On a chain with snapshot extensions, `join` needs `--peers`, and says so while it waits. Homes that were made before keep the peer that they list.
