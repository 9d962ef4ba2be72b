# A proposal undoes no other vote

**The problem.** A vote takes days. In an internal review of 0.3.0, one proposal dropped a validator, and a second, drafted during that vote, said only that a newcomer joins. Both passed, and the dropped validator signed again. The plan held the whole list, and nothing said which list it amended.

Reading every message that the tools write showed six more of the kind.

| The draft | What it could undo |
|---|---|
| `MsgUpdateParams`, to raise the evidence age | Any change of block size, gas, key types or evidence limits during the vote. As a second message, it also broke gov/v1beta1's list of proposals for good. |
| `MsgCancel`, alone or from `--replace` | Whichever plan was pending at the end of the vote, and not the one that its summary named |
| `--to follow`, to change one term | Every other term, such as a list of denied operators, went back to its default. Likewise `--consumer`. |
| Any plan | `max_hold` and `heartbeat_life`, which hold after a handoff and have no flag |
| Any plan | A validator's rotation that waited for its new node |
| `--summary` | Nothing, but it hid that the proposal also raised the evidence age, or cancelled a plan |

**Options.**

- *Name the latest plan's id.* A plan that passed and was cancelled would then fail a draft, though nothing had changed.
- *Hash the set that is offered.* A rotation or a conviction would fail the vote, so any one validator could veto its own removal.
- *Send the changes, and not the list.* Two amendments could then both pass. That suits `--add` and `--drop`, but a whole list, and every other source, still needs a check.
- *Name the plan in power, with a hash of its terms.* Chosen. Validators' own actions are stored apart from plans and hold for every plan, so they neither change the hash nor are undone. The hash catches an upgrade or an edited export that changes the list under the same id. The chain computes it, so the tool needs no knowledge of a chain's own source. A payee or a resignation that a validator sets must be stored apart in the same way.

The plan raises the evidence age itself, only when its message says so, and only from the value that the drafter saw. To raise it for every plan was simpler, but a plan written by hand would then do something that its summary does not say.

The basis comes with the `History` query, and not with `Status`. The summary's changes are worked out from the history, and two queries could reach two nodes at different heights.

**What it costs.**

- Of two plans that overlap in the vote, the second fails and needs another vote, even if it leaves for staking. `propose check` warns of the overlap.
- The tool refuses to draft for a chain on 0.3.0, which could not check. A message with no basis passes as before, so 0.3.0's proposals survive the upgrade unchecked.
- `propose launch` still repeats all of a consumer's initial parameters. The provider is not ours, and has no conditional update.

**Tests.** `x/changeover/stale_test.go` and `operator/cmd/changeover/stale_test.go`. 7b375c02 has the drafts with several messages.

## The yield

The signers' pay is taken before x/distribution runs, so wallets showed 1.25 times the true yield with a pay of a fifth. Each way to make their formula come out right made something else wrong.

- *Report a higher community tax.* Proposals to change x/distribution's parameters are drafted from that answer, so one would make the false tax real.
- *Report lower annual provisions or inflation.* Supply figures would be wrong, and x/mint's parameters have the same trap.
- *Really raise the tax, and pay the signers out of it.* The plan would overwrite another vote's parameter, and a later vote on the tax would change the pay. The pool's income would no longer be the tax.

So unmodified wallets still show too much. `/changeover/v1/stakers_share` gives the factor, which is within 0.1% of what accrues in `TestTheStakersShareGivesTheTrueYield`. The proposal's summary says by how much the yield falls.
