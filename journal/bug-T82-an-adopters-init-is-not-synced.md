# T82. Only Larkspur synced what init wrote

What was left of a find of the internal test of power cuts, January 2027 (power/4).

**How it showed.** On any other chain, a loss of power soon after `init` left the p2p key, the genesis file and the settings empty.

**Cause.** `larkspurd` called `node.SyncConfig` itself, and the manual does not ask adopters to.

**Fix.** `node.AddCommands` does it for any command named `init`.

**Test.** `TestWhatAnyChainsInitWritesOutlivesALossOfPower` failed before.
