# Adoption by another chain

## The wiring

Larkspur's wiring touched five files: store keys, module accounts, five wrapped stock modules, three orders, the ante
handler and the IBC router. Each was a way to halt a chain at some later block. And the module's `InitGenesis` returned
validators, which an upgrade's `RunMigrations` refuses, so no running chain could have taken it in.

| Option | Verdict |
|---|---|
| The SDK's habit: a checklist of edits all over `app.go` | Not built. A checker can only say afterwards which of a dozen edits is missing. |
| One call on the finished application, which makes those edits itself | Chosen. `examples/adopter/after/main.go` is about 40 lines, and Larkspur makes the same call. |

It turned out simpler than what it replaced. Distribution, slashing and evidence need no wrappers: they are taken out of
the order. The price is one liberty: IBC's router is sealed by then, and a copy with one more route takes its place.

What the test on a stock chain found, or was written to catch:

- **A payment could halt the upgrade.** Anyone may pay a future module account's address, and the SDK panics on the
  ordinary account that it then finds. The upgrade converts it.
- **No new validator became ready.** Packet events from before the upgrade were in no node's archive, so every node
  waited out its five minutes for them, and an uncleared packet would have been lost to relayers. A node now recovers
  them from its own block results. That was a surprise: nothing on Larkspur predates the archive.
- The set that the module starts from must be CometBFT's, so powers are read from staking's record of what it last
  returned, and not from tokens, which an upgrade's handler may have moved.

## The pause, and a try at removing it

Four equal validators, one-second blocks, almost no state and no load, on a busy machine; the two ways took turns.
The figure is the longest block.

| Way | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Ordinary upgrade, with every node restarted at once | 7.09 s | 7.40 s | 7.20 s |
| Rolling: while each node is restarted in turn | 3.56 s | 3.57 s | 1.08 s |
| Rolling: at the height of activation | 1.08 s | 1.00 s | 1.03 s |

A binary that carries the module dormant must agree with the old one on every app hash and every result code. A mounted
store changes the hash even when empty, and a known message type changes the code, also inside a proposal. So the only
safe dormant form that we saw is the old application itself. The experiment (commit 82e1faf) holds both, and after the
commit before the upgrade's height opens the second on the same database.

**It does remove the pause at activation.** What is left is one missed proposal when a restarting validator has the turn.
It is not shipped, because:

- gRPC and REST stay bound to the first application, and would answer from stale state until a second restart.
- The first application cannot be closed without closing the database. Its pruning and a snapshot in progress go on
  beside the second's. The runs did not prune, so this is a risk that we did not measure.
- The inter-block cache must be off, and a chain team must keep two whole wirings right in one binary.

That is six seconds saved once, at a time of the chain's choosing, against a risk to its data. On a real chain the gain
would be larger, since the ordinary pause includes opening the state and waiting for operators. If one asks for it, the
node should own the switch, and restart its servers then.

## A kill during the upgrade

In [the baseline](baseline.md), a stock node killed while it committed an upgrade never started again. We had guessed why, and warned operators.
The guess was right, and our upgrade had the same window. The SDK commits store by store, and notes the height last. On restart it loads each
store at the noted height, but a new store has none, and IAVL takes that to mean its latest. The upgrade then runs on its own results.

A test now restarts `examples/adopter` from what each write of that block leaves. **After 12 of the 18, it computed a wrong app hash.** Our first
version of the test saw none: it looked for the baseline's panic, and here the commit goes through, with only the hash given to CometBFT wrong.
A chain's first block has the same window. Our own store has none, since a block is one record of its log; the test cuts that at five places.

| Option | Verdict |
|---|---|
| A store loader in `wiring` | It is not given the database, and would not cover a chain's own loader or its later upgrades. |
| Join again, as after damage | A whole download for a few keys, and only if peers have a snapshot from after the upgrade. |
| Before it opens the application, the node deletes any store that the last commit does not name and that holds no version but the next | **Chosen.** All 18 then give the right hashes. It reads IAVL's key layout, which tests against the real library pin. |

## The command line

Queries are autocli's. `plan` and `cancel` are written by hand and hung in its tree, since a generated command validates
nothing and exits with zero when the node refuses the transaction. They run the transaction on trial first.
