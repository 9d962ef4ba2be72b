# Any module as a source

A chain could adopt the library only if its validators were in x/staking, with the stock distribution, slashing and evidence modules. Two of the fifteen chains that we had read were blocked by that alone,
and so was every consumer of Interchain Security. Two things stood in the way. The module had to learn another module's set. And modules that read votes fail the block on a validator that they do not know, at L+2.

Only the options marked as chosen were built.

## Learning the set

| Option | For | Against |
|---|---|---|
| Keep a copy: seed it at adoption, and fold in each update that the module returns | It is what CometBFT would have had | State for each module, with its own export. It needs a function for the seed all the same. |
| **Ask the module at the end of each block (chosen)** | No state | It reads the set twice a block |

The design began with the copy. But an upgrade can come at any height, so a function that gives the right seed gives the right set at every height, and then the copy adds nothing.
The fold moved to the conformance test, which compares it with `Current` after every block.

The incumbent's *name* is kept in the state. If it were only in the config, a release that changed or dropped it would seat another set with no gate, and would send old evidence to the wrong source.
A chain that starts on staking stores nothing new for this.

## Modules that read votes

| Option | Against |
|---|---|
| Call them from the source, as we call the stock keepers | A wrapped module would run twice in a block with evidence, and never while out of power. Whatever else it does would be doubled or lost. |
| **They keep their turns, and see only what their source has shown them (chosen)** | Each offence is first tried in a call that is discarded, so that one which the module would fail on cannot shield the others |

What has been shown travels in the block's context, so an abandoned optimistic execution leaves nothing behind. The stock modules of a staking chain are called as before.

A module sees only the votes of validators that it still has, since a held update can keep one seated after the module has forgotten it. The cost is that a validator which it removes goes unseen, and so unpaid, for its last two blocks.

## Fees

With no distribution module, what a list is not paid stayed in the fee collector, where `pay = 1/10` would come to all of it in the end. A democracy consumer has the same need for another reason:
its distribution module reads an account that only the consumer fills. One setting, `Treasury`, serves both, in place of the function that was planned.

## What only real processes found

The conformance test passed, and on a network the gate never opened: none of four new nodes was ready after 100 s. The node's archive asked x/staking for the unbonding period, and failed.
The status query now gives that period, the incumbent and the authority, and the tools use those too.
