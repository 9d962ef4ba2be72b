# The seventeenth internal review: more testers on the real system

Three new internal testers took the same parts as [before](internal-review-15.md), under the same rules, and five more attacked the fixes. Each bug's entry says who found it.
The machine was lost with their records and scripts, so this page has only what had been noted elsewhere by then.

## What they found at 6c3ff3e

| Tester | Found |
|---|---|
| The core | Lost payments after a block with two signers (F26), and a node that was not heard after a standby (G39) |
| Clients and connectors | Answers from another height than the one named (V32, V33), J40, T48, F27, and three ways for an endpoint or a channel to defeat a courier (C29 to C31) |
| The operator's tools | An index that outlived a rollback (T43), tools and alerts that one node could mislead (A14, A15, M15), A16, A17, J37, F28 and U18 |
| The fixes | G41, G42, J41, V34 to V37, F29, F30, T49, T50, and C32 to C36 |

One fix had undone another (T49). V34, C32 and G42 were left open.

## The promises, from outside, at 6c3ff3e

There were 15 rehearsals with the outside checker, and 10 passed both it and the audit. `full-mempools` failed again ([V13](bug-V13-full-mempools.md)), and one violation of `subscription` was never explained.
What the other failures were is lost with the record, so **they cannot be counted as mended**. B6, D29, D31, D34, D35, D42, D47, D49, D50, D52, D53, D62 and D63 went unchecked.

## Long runs at 6c3ff3e

| | Result |
|---|---|
| `make faults` | Every scenario that was run passed. `strangers-full-volume.toml` and the signer's slow test were not run. |
| `make links` | Its three main tests passed. The marked tests of open bugs were not run. |
| `make planted` | Five plants were caught. Two no longer applied to the code, and were caught once they had been brought up to date. |

## Tests that fixes had changed

The replacements for the marked tests of V30 and F24 were judged weaker, so both bugs were opened again with their first cases.
