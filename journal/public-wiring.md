# A module on public interfaces

## The problem

An internal review adopted 0.3.0 (7b375c02) in real chains. Of fifteen large chains, eleven fork the SDK, and the wiring read or wrote 14 of its private fields:
ten of BaseApp's, and the tables of both routers. It knew the default `ExtendVote` by its function's name. A fork that renamed one field could not start, and no auditor would pass the rest.
Every adopter also got two new rules for all its transactions, with no way to decline them.

## What took each field's place

| It was for | Now | Cost |
|---|---|---|
| `initChainer`, `beginBlocker`, `endBlocker`: muting other modules' validator updates, and screening votes | The module is the manager's only end blocker, and runs the real order on a copy of the manager. In genesis it has the first turn, which mutes, and the last. | The manager's orders no longer show the real ones. A genesis that lacks the module's section is refused in block 1, and no longer by `InitChain`. |
| `prepareProposal`, `processProposal`, `checkTxHandler`, `postHandler` | `Config.Handlers` | One line |
| The routers' tables: guards on `MsgUpdateParams`, and slashing's queries | `wiring.NewConfigurator` wraps five services as they are registered. With depinject, a stand-in module does. | One changed line, or none |
| `storeLoader`: refusing an application that loads itself | Deleted. The module refuses the first block. | The refusal comes later, but before anything is written. |
| `extendVote`: refusing a chain that would look voters up in staking | A plan is refused while the consensus parameters have vote extensions on, and the application has not asked for a `ValidatorStore`. | The same |
| `txDecoder` | It was only the node's. | |
| BlockSTM's list of stores, from SDK 0.54 on | `Changeover.BlockSTM` makes the runner. Any other is known by its incarnation cache, and its block fails. | One changed line |
| Conformance: `checkState`, and `cms` from 0.54 on | It puts accounts back through the keeper, and watches stores as the inter-block cache. | None: one watcher now serves every SDK. |

## Options that lost

- **Wrap the application at ABCI.** That can never replace a handler, which is its appeal. But BaseApp executes optimistically from the request that `ProcessProposal` was given, so a request without its heartbeats would be executed as the block. A handler could not be told that it has less gas, and the post handler is out of reach.
- **Rebuild the message router,** with every route forwarding to a copy of the old one. It needs no line from the application, but puts our code in the path of every message, and hides the circuit breaker.
- **Put parameters back at the end of the block,** in place of guards. That is too late for stake that began to unbond within it.
- **Assume the SDK's handlers if none are given.** 0.3.0's wiring would then lose a chain's oracle in silence.

None of these was built.

## 0.3.0's wiring

Every chain of 0.3.0 imports `node`, which reads private fields anyway. So `internal/compat` offers the wiring what the application has left out, through `wired.Insides`, which is nil in any other program.
That also serves applications whose constructor we cannot edit, such as Interchain Security's. It cannot make two builds of one application disagree: where it fills something in, the other build is refused, and it refuses a handler that is set and not declared.

## A handler that is set and not declared

Without the node, nothing at first could see that `DefaultHandlers` was a lie. Conformance asked a copy of BaseApp for a proposal, and for its verdict on junk (419817b1). It missed a handler that only filters, and a chain that skipped the test was not told at all.

| Option | Why not, or why |
|---|---|
| Call the copy of BaseApp in place of the handler | Nothing would be replaced. But the copy has its own state for proposals, and cannot be told that it has less gas. |
| A marker handler, set by BaseApp's first option, and a trial proposal to see whether it is still there | It is wholly public. It costs each adopter a second line, in the right place, and can run only once the state is loaded. |
| **Look in BaseApp for a value of the handler's public type, and compare its code with a new BaseApp's** | It is the one look at private state that is left. It names no field, so it passes on the renamed copies, and it can only refuse a start. A fork that keeps its handlers behind a pointer goes unchecked. |

The third took the place of both the conformance check and the node's own. It also finds the SDK's default with a selector of the application's, because the compiler copies that closure into the function that asks for it. A build with inlining off misses that one case.

## A wrong guess

For depinject we first gave each module a stand-in that wrapped the configurator, and then put the module back. The conformance test passed. A new test of the guards failed five times in ten.
The runtime module, when it registers its services, calls every other module's `RegisterServices` with a dummy, to find their commands. Whichever stand-ins the map's order had not yet reached were used up by that, and their messages went unguarded on that node alone.
Now there is one stand-in for the whole manager.

## The rules for transactions

They are stored in the module's state, since a choice in code alone would be lost by a chain of 0.3.0 that changed nothing. The migration to version 4 stores that they are on, and so does the import of an older export.
`Config.TxRules` overrides and overwrites that. The flag is read once as a block begins, so a transaction pays nothing for it.

Without them a chain has the SDK's own behaviour: a transaction that failed in a block may run later ([V26](bug-V26-revived-by-a-stock-node.md)), and a padded copy may fail in the original's place ([F23](bug-F23-a-copy-takes-its-place.md)).
The node needed no change. It already had to tell a failure that used its sequence from one that did not, and goes by the result for that.

## One adapter for tips and oracles

`wiring.Proposers` mended a fee market, but named the zero address for a validator with no payee, and gave an oracle no weights. `wiring.Validators` takes weights from the last commit, and not from the active set.
That runs two blocks ahead, so in the new set's first block the old set's votes would be weighed against the new set's total. A validator with no payee is paid as the module's authority, from which governance can spend.

## The lowest versions, and SDK 0.50

`go get` raised 41 of Juno's modules, the SDK and CometBFT among them, because one `go.mod` served the module and our nodes. The nodes' hooks are checked against single patch releases, so that file could not be lowered.
The module alone is now published as further versions, `-module53` and `-module50`, each with a `go.mod` of its own. Their floors are near wasmd 0.60.0's and 0.54.0's, so that a real chain tests each. 0.54 and 0.55 have none yet.

The port to 0.50 took three pairs of small files, two import paths and two calls. ibc-go v8 binds ports by capabilities, so the provider is left out.

The review had seen `query changeover signers` print `{}` there. gogoproto resolves a descriptor's imports as it is registered, which is in the order of the Go files' names, and `query.pb.go` came before `signers.pb.go`.
The response was then a placeholder with no fields. From 0.53 on, the command line merges the registry afresh, which hid that. The imported files now have earlier names, and a test holds them to it.

Rehearsing it found two things in the lab. Its links open without the proofs that ibc-go wanted before 8.5, so the test's wasmd has 8.8. And the audit took a client's id from a response that is empty in v8.

**Hermes failed its first run on 0.50,** with 19 processes on three cores and no full node: 48 of 462 packets stayed pending, and four payments were refused. Neither cause was the SDK's release.

- New nodes lack the headers that Hermes's clients trust. With a full node the same scenario passed on three cores, with 346 packets. Hermes was by then 15 blocks behind, as in [K13](bug-K13-hermes-alone.md).
- That run had eight refusals, in two blocks, and the record shows two of one sender's transactions swapped in each: 160 before 159, and 36 before 35. CometBFT 0.38 checks a transaction under the application's lock, and files it after letting go, so two peers' goroutines can pass each other.
  That is by reading its source. The later ones then fail in the block at no charge. The wallets sent them again, and all were saved. The second block was seven after L, and any stock chain can do this, so nothing was changed.

CI's test has one link and one wallet that sets the pace, and waits until its packets are acknowledged. It has no audit, since that has deadlines. Its first form counted sequences from 1, and forgot the rehearsal's probes on the same channel.

## The size

The goal was 14,000 handwritten lines for a list's adopter. It is about 16,000 with comments and blank lines, and 12,700 without. The wiring alone linked 12,195 at 7b375c02.
It has lost `internal/compat` since, and gained the sender and its commands, slashing's records for every source, and the guards on stale proposals.

Following's messages and the rules of its seats were linked only so that a past plan's terms could be read. Setting them apart took out about 540 lines. The overlap and the rest of that day's work added about 600, which made 16,330, or 13,014 without comments and blank lines.

Validators' own affairs, changes by the member, the signers' votes and the former signers' names then brought it to 17,591. Three steps took out 371, which leaves 17,220, or 13,748 without comments and blank lines.
The adapter for oracles went to `wiring/lookups`, what only the node uses left `internal/wait` and `internal/module/wired`, and one package replaced four copies of the helpers for collections. The last gave only about 20.
A search for functions that no linked file calls found little else, and most of it is API. The count is of the files of `go list -deps` for `wiring` and `daemon`, less generated code.

What could still go behind a seam would not reach the goal either, so it was left.

| It could go | Lines | What that would cost |
|---|---|---|
| The two rules for transactions | 300 | A chain that has stored them as on could be built without them, and would need one more refusal. |
| The signers' votes | 200 | An import, for something that most lists should have |
| The cache of heartbeats' signatures | 200 | Speed, or a second cache beside the node's |
| Depinject, and other modules as sources | 440 | 0.3.0's documented names |

The rest is what a list's adopter runs: the keeper, slashing's records, rotation, the relay for remote signers, and `rehearsal`.
