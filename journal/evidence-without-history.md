# Evidence, when the new validators have no history

## The problem

CometBFT checks evidence against the header and the set of its height. A stock node that has state-synced has neither, and a handoff brings in a whole set of such nodes. An internal review showed two harms. Old evidence in the old set's last blocks halted every new validator ([B22](bug-B22-old-evidence-at-the-handoff.md)). Afterwards, no old validator could be punished ([B23](bug-B23-old-validators-beyond-punishment.md)). The module and `daemon` may use only public interfaces.

Three facts of CometBFT's code decide it, in 0.38, 0.39 and 0.40 alike.

1. A proposer puts all its pending evidence in its block, oldest first, up to `evidence.max_bytes`. `PrepareProposal` cannot remove any.
2. A pending piece is never verified again.
3. The pool reckons when next to prune from the parameters of the moment, and does not reckon again when they change.

## Keeping evidence out of blocks

| Option | Outcome |
|---|---|
| Give joiners the headers | It needs the block store's private key formats, and a restart after state sync |
| Disarm on a block with evidence, and reject proposals with it at H and L | By fact 1, every old proposer that holds a piece is rejected for ever, so the chain stalls at H |
| `max_bytes` of zero from the arming to L | **Kept.** Proposers obey it, and nothing that is pending becomes invalid. A confirming heartbeat names the arming's height or a later one, so it proves that the node got past all earlier evidence. |
| That, and then an evidence window that begins at the handoff | The design that we began with. It fails twice over: see below. |
| Zero from the plan's approval until an unbonding period after L | It would also end [B25](bug-B25-stock-nodes-without-the-header.md). But for weeks no block would carry a new validator's double-sign, a daemon with its own `start` reports nothing, and each change to a list would begin those weeks again. |

**Why the window is left alone.** We gave CometBFT 0.38.27's pool a piece, let one block pass, and shortened both ages. A hundred blocks later it still proposed that piece and called it valid, while a fresh pool called it too old. Any double-sign in the armed blocks would be such a piece, on every new validator. They would commit it, and no syncing node would ever accept that block. To reject it in `ProcessProposal` would stall the chain instead, even one whose validators all have their history. Also, the SDK keeps blocks for `max_age_num_blocks`, so each node with `min-retain-blocks` would at once delete what late relayers need.

## Evidence as a transaction

A report is stored, and joins the next block's evidence. So there is one way to punish and convict, and wrapped modules see it in their own turn.

**A double vote is free,** and travels as a heartbeat does, so a node can send it with no account. The chain takes one for each key and plan, and another only for a later offence. Signatures, age and novelty are checked before the past set is worked out, which can read 1,024 records. Only the holder of a key that has been a validator can cause that work.

**Who sends it.** A command alone would leave `broadcast_evidence` accepting what is never punished. The pool has no query, and gives its pieces to nobody but its logger, which `daemon` supplies. So `daemon` takes them from there, even those that the pool refuses, and reports them 10 to 20 s later. It relies on no message's text. If a fork logs no evidence, only the command is left. Our nodes do not report, since their validators have the archive, and their gossip reaches any stock validator.

**The time of an offence.** The module must refuse what has expired, and no signature covers the evidence's timestamp.

| Source of the time | Outcome |
|---|---|
| The votes' own | The offender signs an ancient one, and escapes |
| The signed header of that height | It does not fit a free transaction, and needs a node with history |
| The module's records of changes to the set, with one more every 1,024 blocks | **Kept.** It never expires early, and at most 1,024 blocks late. |

Before the records begin, as on a chain that has just adopted the module, the signed time is all that there is, and the oldest known set stands in. A forged header cannot bear a false time, or no client would take it.

**A forged header** needs the true one beside it. Our first guess was to pass both to CometBFT's `VerifyLightClientAttack`. But the module knows no old block's hash, so a quorum of old keys could forge the "true" header, and have honest validators slashed for signing the real one. So all signers are guilty only if the module's own record contradicts the header, as it does when the old set signs past L. Otherwise only those who signed both are. That spares a forger who was absent from the true commit, and still convicts over a third.
