# Couriers start only with named clients

**The problem.** A courier found its clients itself: every one with an open connection. Anyone can make such a client, so three bugs stayed open ([C23](bug-C23-clients-behind-a-strangers.md), [C28](bug-C28-a-liar-on-each-chain.md), [C43](bug-C43-one-liars-new-client.md)),
each with a proof that a courier which is told nothing cannot do better. Meanwhile it had grown places, shares by place, shares by id, shares for each handoff and funds kept for each client, all to bound what strangers' clients cost.
The cure, `clients`, was optional, and the guide did not use it.

**The decision.** It is required. `changeover courier name-clients` writes it.

## How the command chooses

| Rule | Who can steer it |
|---|---|
| The oldest client | A stranger who was there first. |
| The most channels, traffic or escrow | A stranger: all can be bought, and the coins stay its own. |
| Every pair that both ends confirm | A stranger, with real clients: that is C23 again. With two false chains it can also make the ids at both ends match, so a header must be verified too. |
| The only pair that both ends confirm | The one endpoint of a linked chain, by denying the true pair and showing its own. |
| The only live pair | A stranger, while the true one has expired and awaits recovery. |
| **The only pair of which any endpoint of either chain speaks,** if all confirm it and it verifies both ways | A stranger or a liar can force a refusal. Neither can remove the true pair from an honest endpoint's list. |

Only the last was built; the others fell to these arguments. Its price is that a link with any abandoned pair needs the operator's choice, so the refusal prints each pair's channels and its `--keep`. That flag has both ids, or an endpoint would choose the second.
If there is no true link at all, a stranger's can be the only one. That is why the guide says to check the channels shown.

The file is edited by splicing text at the parser's offsets, since writing it anew would lose comments. The new text is parsed and compared with the old values plus the additions before it replaces the file.

## A wrong guess: that names cure C28

They do not. A lying endpoint of the linked chain shows a false client *under the named id*, and a partner on the paying chain gives a low balance. An id is a name on a chain, and says nothing of which chain is the true one.

| Idea | Why not |
|---|---|
| Drop a root that no endpoint can lead to its tip | It would pass the marked test, whose liar only changes the balance. A liar that runs the false chain defeats it, and while the honest endpoint is away two liars could prove a rich account, which is C22. |
| A header's hash in the file, for good | Endpoints prune it, and its validators leave: here, all at once. |
| **A header's hash that the courier moves on** | Built. `trust` is written only if there are several endpoints, and all have that block. The courier verifies the tip from it every ten minutes, and keeps the newest in its spending file. It is not used once 14 days old. |

The 14 days are a constant, and not read from the chain. Where unbonding is shorter, former validators who also run one of the courier's endpoints could forge a balance after it had been off for that long. Only its own funds are at stake.
With no usable `trust` the older proof, from a named client, still serves.

## What went, and what did not

Gone: the search for clients while running, and its cache in `ibcclient`; places, and hearing them again at a last resort; the three kinds of share; the funds kept for unnamed clients; the rules on which needs a stranger could contrive; the risk `crowded`.

The budgets for each pair of endpoints stay, since they answer lying endpoints. So do the shares for senders of packets, and [K1](bug-K1-many-accounts.md). Old spending files load as they are: entries that nothing reads any more are ignored.

A link that opens later on new clients is no longer picked up. The doctor names it, and the courier raises `no_client` if the plan's connection is one. The scenario `late-links` is about relayers that wake late, and is unchanged.

The chain's own `clients` is one list for all links, and each link read all of it at each survey: 40 links would make 1,600 readings. A link now passes over the clients that were last said to follow another, unless that leaves it none. This was reckoned, not measured.
