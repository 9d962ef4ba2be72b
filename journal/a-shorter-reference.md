# A shorter reference

**The problem.** `docs/reference` and `docs/trust.md` had 46,400 words. A design review found that they narrated the code's branches, in words of our own. The node's settings stood on five pages, the plan's in the module's README and the guides, and the courier's only in comments.
Limits were repeated on three pages, in different words.

**What was done.** The pages were rewritten to about 21,500 words. A fact stayed in the manual if a user sees it, sets it or relies on it. That is not all a saving, since much was moved:

| What | Words before | Where it is now |
|---|---|---|
| Scenarios, the audit, the traffic and the attacks | 10,900 | READMEs under `lab/`, rewritten to 6,300 |
| The table of peers' messages, and the list of hooks | 6,200 | `node/messages.md` and `internal/compat/README.md`, nearly unchanged. Tests read both, and reviewers need every row. |
| Timers and heuristics of the mempool, rounds, the tip, state sync and the courier | Scattered | A README beside each, of about 2,600 words in all |

The numbered promises keep their wording, apart from a few clipped sentences. The audit cites them by number, and a paraphrase could weaken one unnoticed.

**One page of settings.** `docs/settings_test.go` compares it with the structs and protobuf messages, both ways, and compares the node's defaults with the template that `init` writes.

| Option | Verdict |
|---|---|
| Generate the page from comments | Not built. The comments are in three formats, and cannot link to other pages. |
| Reflect on the types | Not built. They lie in two Go modules and in internal packages, so it takes four tests, each of which links the SDK. |
| Read the source as text | Chosen. It is one test of about 10 ms. A renamed row, a renamed tag and a changed default each made it fail. |

It does not check the defaults of a plan or a courier, nor notice a setting that is read without a struct's field, or a new type of terms.

**What went wrong.** A first draft took a limit of `eth_sendRawTransaction` from an older account, though it had since been removed. A comparison of all quoted names before and after found several that had been dropped by mistake.
Checking against the code found that `node_validator`'s label `set` is `old` or `new`, unlike the chain's metrics, and that the fast node's `init` also writes `max_body_bytes`.
