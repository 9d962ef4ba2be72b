# J44. One lying RPC server, if it was named first, kept a node from joining

An internal tester of lying servers found two ways, and the author of the fix two more.

**How it showed.** With two honest servers after the liar, `join` gave up or waited for ever if the liar:

- gave a genesis file with another chain's id;
- named only dead peers, which were written to `config.toml`;
- gave a file with two ids, of which CometBFT reads one and the SDK the other;
- gave, with `--provider-rpc`, a block that validators of its own had signed.

**Cause.** Each step took the first answer that was well formed, and each retry asked the same server first.

**Fix.** The chain's id comes from the trusted block, or from the provider's client. A file with another id is passed over, and the one that is taken is written anew as CometBFT has read it.
Peers are gathered from all the servers. Each server in turn is asked for the block that the provider vouches for.

**Tests.** `TestAServerThatIsNamedFirstCannotKeepANodeFromJoining` and `TestAServerThatIsNamedFirstCannotHideTheBlockThatTheProviderVouchesFor` failed before. So did the tester's two cases, which then passed.

**Cost.** A silent server costs a first `join` up to 30 s more. The node stays connected to each server's node, and not to one. With `--provider-rpc`, a `--chain-rpc` of another chain is now refused after `--wait`, and not at once.

**Limits.** Peers are gathered once. If only a liar answered just then, empty `seeds` and run `join` again.
