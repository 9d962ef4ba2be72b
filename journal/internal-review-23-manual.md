# The twenty-third internal review: the manual, as a newcomer reads it

A model that had not seen the project followed the README's links, and scripted the commands as the pages give them. It read the rest of `docs/`, but for the figures.

## What was run

- **A handoff to a list,** on the practice network `alone`, steps 1 to 6. The chain changed hands at block 22, and the old validators left. Amending, rotating and the other networks were not run.
- **An adoption outside the tree,** from a copy of `examples/adopter/before`, without reading `after`, and with no `Provider`. `go get`, the build and the conformance test passed at the first try. One validator then went through `start --check` and the upgrade, and was `ready` two blocks later.

## What failed or was unclear

| Finding | Outcome |
|---|---|
| "Watch" came before the vote, where `status` shows no plan and the doctor exits with 1. | Both guides now say to wait for the vote. |
| `practice.sh down` is not found in a machine's terminal, since `env` changes folder. | The guide says where to run it. |
| `query changeover status` does not print the promised `PHASE_IDLE`, which is a zero value. | The guide says what it prints. |
| A joining validator's check printed `false`, and its doctor warned of evidence. | The guide expects both. |
| "`Provider` also needs two module accounts" read as a step for everyone. A chain may have no template of `app.toml`. `~/.larkspur` was not explained. | Said in place |
| "Fails in its turn", "unsigned padding" and "phase" came with no meaning. | Reworded |
| The adopter example has no `init` or `genesis` command, so the copy needed x/genutil to start by hand. | Open |
| With three equal validators, `status` says that 33.3% more "can go", though losing one stalls the chain. | Open |
| A healthy `join` logs an error if the newest snapshot is too new to verify. | Open |

## Saving settings again

No way was found to lose a file: it is parsed first, and replaced by a synced rename that follows links. Reading found two ways to damage one.

- Broken UTF-16, such as half a character, was saved with U+FFFD in its place. `SaveAsUTF8` now refuses it and leaves it alone, and two cases test that. The courier's `name-clients` has no such check.
- The owner and mode were set after the rename. A kill between the two, under `sudo`, left a file that the node could not read, and a user other than the owner dropped its group. Both are now set on the draft. No test kills it there.

Hard links and ACLs are still not kept, and `start --check` rewrites such a file too.

## Tests that were changed

These were judged from their diffs. None was eased, so none was restored.

- A key with a byte-order mark was to be refused, and now must give the same listing, sign blocks and stay untouched. The other bad keys are still refused.
- Two refusals of `propose plan` now expect narrower reasons.
- The lists for the roster, `remote` and `join` keep their hard cases, and add more.
- The adoption test keeps every assertion, and adds three.
- `requireMetrics` in `lab/e2e` asks for all that it did, and for the dashboard's metrics too.
