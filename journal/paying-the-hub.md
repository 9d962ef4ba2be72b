# What the hub is paid, and who decides

**Problem.** A reading of the module found that money went where no plan said. We had wrapped Interchain Security's reward code and trusted its defaults.

| What happened | Why | Now |
|---|---|---|
| The consumer's owner could set the hub's share to everything, after the vote | The share came with the launch, which the owner writes | `fee_share` is in the plan's terms, and overwrites the launch's. So does `reward_denoms`, for coins that came from the hub too. |
| The hub took its share of inflation | ICS splits whatever the fee collector holds at the end of a block, and x/mint pays into it at the start | What is there at the start of a block goes to the stakers |
| Fees in other denominations were set aside for the hub, and never sent | ICS splits every denomination and sends only the listed ones | They go to the stakers. So does anything else left in the hub's account when the chain leaves. |
| One locked vesting coin froze the last payment | The address of the account that holds it can be worked out, and it always sent its whole balance | The chain makes that account a plain one before it uses it |
| With x/protocolpool the handoff bonus paid nothing, and `doctor` failed | We read x/distribution's pool, which is then empty | The bonus is drawn from x/protocolpool first |
| A hub validator escaped downtime reports | Bonding its key in the chain's own staking reset the start of its signing window | The module remembers each start, and puts it back |

## Inflation

We considered a second share, for inflation, since a chain with small fees might want to pay its hub that way. But minting dilutes the stakers, who voted on a share of *fees*, and
governance can already send the hub's account any amount from the community pool. One number is easier to vote on than two. A list's `pay` does include inflation: those validators are the chain's own choice, and the module's README says so.

The rule needs x/mint to run before x/distribution in a block, as it does in the SDK's own application. Wiring refuses the other order.

## Signing info

The obvious cure was a store of its own for the hub's validators. But monitors such as tenderduty read x/slashing's, and a copy written back there could erase a tombstone that
old evidence had put on the same key. Staking changes only one field that matters, so that field is all that we keep.

Looking for siblings found one more: while a hub was in power, the community tax stayed in x/distribution, where a chain with x/protocolpool cannot spend it. It is now passed on in every block.
