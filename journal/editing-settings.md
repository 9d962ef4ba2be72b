# Changing an operator's settings

**The problem.** `join` wrote `config.toml` again from CometBFT's template. That escapes nothing, so a quote in a moniker or an address made a file that no start could read. It also dropped comments.
`convert-store` edited `app.toml` by regular expressions, and replaced it unread.

**Options.** Marshalling the parsed file loses the comments. The SDK's confix keeps them, but is a new dependency, and was not tried then. [It was later](three-layers.md#what-was-not-replaced).
Package `configfile` tries each place where the setting could stand, and keeps the first draft that parses to the old settings with that one change. If none does, as with an inline table, it changes nothing and names the setting.

**Refusing at once.** `start --check` already knew what CometBFT refuses, but a node with no state reached CometBFT only after its fetch. With a moniker that is not ASCII it never did, since peers refuse its handshake.
Such a node now makes that check first, and `join` makes it before it writes anything. A node that has a state does not: CometBFT is about to, and each peer's name would be looked up twice.
