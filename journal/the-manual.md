# The manual, rewritten

## The problem

The README and `docs/` had grown to 53,000 words by `wc -w`. Each fix had added a clause to a page, and earlier passes had kept the size down by packing: pronouns for subjects, and a private word for each idea. A design review of 0.3.0 counted 42 terms in the glossary, found that "WAL" appeared nowhere, and quoted sentences such as "A delegation to the shed lies idle". Two-thirds of the README was known issues. The manual taught our own node first, although a chain no longer needs it.

## The options

| Option | Result |
|---|---|
| Trim again | [That was tried](a-shorter-reference.md), and is how the dialect arose. The facts stay, so only the words that explain them can go. |
| Delete the detail | It would meet the count, but the timers and case analyses are the only specification that an auditor has. |
| **Split by reader** | The manual says what an operator does, and why. Each exact rule lies beside the code that it specifies, and the manual links to it. |

We took the third. **The repository's prose hardly shrank.** The manual lost about 33,000 words, and the pages beside the code gained about 31,000, because whole sentences are longer than packed ones. What changed is that nobody must read a specification in order to act.

Two more choices:

- **Guides stay one for each source, with a section for each role,** and the index is by role. One file for each role would have put four sources' steps side by side on every page, and a reader follows only one source. The `sh` blocks and their headings are unchanged, so the tests that run them are too.
- **The glossary is gone.** Plan, source, heartbeat, courier, handoff, gate, notice and overlap are explained in `how-it-works.md`, and again in a clause where a runbook's reader first meets them.

## The words

| Before | Now |
|---|---|
| seat | voting power, or a place in the active set |
| shed | removed from the active set. `shed_cap` and `shed_after` keep their names. |
| saved, payment | committed, transaction |
| consensus log, cut | WAL, partition |
| link, hub | counterparty, provider. Scenarios and flags keep the old names. |
| vouched for | confirmed. The field `vouched` keeps its name. |
| unmodified node, stock node | stock node, for one on the SDK's own `start` |
| the door, the pool | admission control, our mempool |
| pulse, warrant, quorum probe, changeset | Only in specifications, which define them |

The review suggested "doppelganger check" for the quorum probe. We kept our term in the specification, since the probe's main job is to find out who is present in a stall.

## Where each page went

Paths in the first column are under `docs/`.

| Page | What stayed | What moved, and where |
|---|---|---|
| The README's known issues | Forks, losses and wrong answers | The other rows are in `docs/known-issues.md`. The finer conditions of each row are in its journal entry. |
| `how-it-works.md`, `trust.md` | The concepts and the assumptions | The gate, absent proposers, removal, holds and the overlap: [`handoff`](../handoff/README.md). The provider's newest set: [`provider`](../x/changeover/internal/source/provider/README.md). |
| `adopting.md` | The steps of every chain, and the table of kinds of node | Versions and special cases: [`wiring`](../x/changeover/wiring/README.md). The EVM: [its example](../examples/evm/README.md). What has been run, and the fifteen chains: [`examples`](../examples/README.md). |
| `figures.md` | The current figures | The whole former page: [earlier figures](earlier-figures.md#between-030-and-040) |
| `glossary.md` | Nothing | Each term is defined where it is used. |
| `guides/list.md`, `follow.md`, `leaving.md`, `from-a-consumer.md` | The steps | Case analyses: [`list`](../x/changeover/internal/source/list/README.md), [`follow`](../x/changeover/internal/source/follow/README.md), [`provider`](../x/changeover/internal/source/provider/README.md), [`fromconsumer`](../x/changeover/wiring/fromconsumer/README.md) |
| `guides/stock-nodes.md` | The steps | The sender's rules: [`ready`](../x/changeover/ready/README.md) |
| `guides/integrating.md` | What to change | Fields and signing infos: [`uptime`](../x/changeover/internal/uptime/README.md) |
| `guides/practice.md` | The first walk-through | The others: [`examples/practice`](../examples/practice/README.md) |
| `guides/rehearsing.md`, `rehearsing-your-chain.md` | One page of commands | [Running](../lab/rehearsal/running.md), and [a chain's own daemon](../lab/rehearsal/daemon/README.md) |
| `guides/delivering-the-header.md` | The table of counterparties, and the steps | The export's format: [`operator`](../operator/README.md#export) |
| `reference/promises.md` | The four promises, in the README | [The numbered checks](../lab/audit/checks.md). Their wording is unchanged on purpose, since the audit and the reviews are held to it. |
| `reference/node.md`, `transactions.md` | What clients and operators rely on | [`api`](../node/internal/api/README.md), [`catchup`](../node/internal/catchup/README.md), [`node`](../node/README.md), [`ready`](../x/changeover/ready/README.md) |
| `reference/signing-guard.md` | What an operator does | [`signer`](../node/internal/signer/README.md) |
| `reference/joining.md`, `data.md` | The same | [`statesync`](../node/internal/statesync/README.md), [`recovery`](../node/internal/recovery/README.md), [`txindex`](../node/internal/txindex/README.md) |
| `reference/archive.md`, `mempool.md`, `rounds.md`, `store.md`, `fast-node.md` | A paragraph, or a short page | [`archive`](../node/internal/archive/README.md), [`mempool`](../node/internal/mempool/README.md), [`rounds`](../node/internal/rounds/README.md), [`store`](../store/README.md), [`fast`](../node/fast/README.md) |
| `reference/limits.md`, `peer-messages.md` | Nothing | [`node/limits.md`](../node/limits.md), [`node/messages.md`](../node/messages.md) |
| `reference/tools.md`, `courier.md` | The commands, and each risk's remedy | [`operator`](../operator/README.md), [`monitoring`](../operator/monitoring/README.md), [`courier`](../operator/courier/README.md) |
| `reference/interop.md` | Hermes's settings | [The results](../lab/interop/results.md) |
| `reference/sources.md` | Nothing | [`wiring/sources.md`](../x/changeover/wiring/sources.md) |

## The result

By `wc -w`, the README and `docs/` went from 53,000 words to 20,800. Four new guides and the release's other features then brought them to about 23,200. The README went from 2,900 words to 1,200.

About 60 strings in the doctor, errors, logs, the report and the audit's titles took the new words. These did not:

- Text that clients are told to match, such as `may have been saved`.
- The module's errors, and `status`'s `Shed` and `seated`, which repeat names in the API. The manual explains both words.
- The laboratory's `payment`, `hub` and `link`, which are keys of scenarios and reports.
- [`node/messages.md`](../node/messages.md), [`internal/compat`](../internal/compat/README.md), the audit's pages and the changelog's earlier releases, which are still in the packed style. The first two, the audit's README and the worst of the module's errors were [reworded later](release-0.4.0.md#wording).

**No outsider has read the result.** The manual was tried once, by [adopting wasmd with it](wasmd-by-the-manual.md), which found five things missing. One was a hint that the rewrite had moved out of the manual, and without which the build failed.

## How we looked for lost facts

A script listed each name in backticks, and each sentence of the old pages, that had no close match in any current page outside the journal. We read its list, about 200 sentences, most of them merely reworded, and put back about 45 facts. It cannot see a condition that was lost from a sentence which otherwise survived.

## What was dropped as no longer true

- That a broadcast's code 0 means committed on every node. The guide for exchanges said so without exception, and it is not so on a stock node.
- That every node keeps an archive, repairs itself and has a signing guard. Only our nodes do.
- That there are two kinds of node. There are three.
- That "version 0.3.0 computes other app hashes than earlier ones". The changelog says that of each release.
