# A last read, as a newcomer

**Problem.** The documents had grown a feature at a time. Their links and the guides' commands are tested, but their sentences are not. So one internal
reader, who had written none of it, began at the README and followed where it led: every guide, reference page and research note, the folders' READMEs, every
package's comment, the whole of `handoff`, and the keeper's main files. The names, flags, settings and paths in the documents were also looked up in the code by a script.

## What was no longer true

| Where | It said | In fact |
|---|---|---|
| The store's page | x/changeover proves only that keys are present. | It has verified absence ever since it began to ask for the provider's newest set. |
| How it works, the glossary, the module's page | A heartbeat expires after 20 seconds. | It also lasts for eight blocks, which is 48 s on a chain with 6 s blocks. |
| The figures, and the glossary | Couriers carry no packets, or have only a narrow job. | They rescue packets, by default. The courier's guide gave the cost of "rescue" without saying what that is. |
| The figures | The failures listed have not been mended, unless a row says so. | Every row said so. What still fails is in the journal's open list. |
| The model's page | `Keeper.judge`, and the gate's "roll call" | They were [renamed](names.md) `handleEvidence` and confirmation. |
| CONTRIBUTING.md | Imports run one way. | There are two exceptions, which only the linter's file named. |
| Comments in `handoff` and elsewhere | "On the roll", "hub", "saved", `PauseProcess` | Those names are gone. The first was in the package where a reader is told to start. |

## Where the reader was lost

- The README sends a reader to `node`, `operator` and `examples`, and CONTRIBUTING.md to `lab/bench`. None had a word of guidance, and `node` has some seventy files. Each now has a short map.
- The four research notes began with their measurements, and advise things that have since changed, such as leaving vote extensions off. Each now says what it is.
- "Payment" in the fast node's page, "live" and "R" in the audit's, and "trigger", "selector" and "verb" in the scenarios' were used before they were defined. The glossary gained seven terms.
- Forty-three hashes in this journal name [commits that were lost](README.md#commits-that-were-lost). None is in the README or in `docs`.
- One saved report had a machine's own folder in a stack trace. That prefix was cut, and nothing else in the report was changed.

## Code that repeats

A search for repeated lines found little outside generated code, lists of imports and the SDK's module boilerplate. A search for exported names that nothing uses found none. Five known pairs were weighed.

| Pair | Outcome |
|---|---|
| The check for room in the mempool's `isRoomy` and `refuseUnread` | Folded into one function |
| The set-up of four of the relayer's tests | Folded into one function, with the same steps in the same order |
| `page.find` and `page.pathTo` | Kept. One descends by a key's position and keeps nothing. The other descends by slot, and collects the path. |
| `priority.Run` and `priority.Lower` | Kept. The first is built on the second, whose comment now says when to use which. |
| The two ways to `tx_search` | Kept. Both end in one handler. One is a shortcut for a lone call, and the other serves a batch, a URL or a websocket. |

## What is left

- The figures in the reference pages, such as limits and timeouts, were checked against the code only for `handoff` and the node's settings. The bodies of the laboratory's and the fast node's code were not read.
- The pages on the audit and on peers' messages are still dense. They are for reviewers, and each line of them is a rule.
- [The second report of `peak.toml`](../lab/bench/scale/reports/peak-2.json) records that a stock linked chain recovered from a nil pointer, which [its entry](across-continents.md#the-last-runs) does not mention.
  The stack is cut short, so we cannot say whether it is [the panic that was seen before](failed-rehearsals.md#a-panic-in-a-linked-chains-node).
