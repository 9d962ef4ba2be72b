# Open bugs that have no entry of their own

10 January 2027. An internal review of 0.4.0 read the journal for faults that no list had, and named them U1 to U83. Others ran the real programs. Those that are still open are now in the README's known issues, so that no user need read the journal to learn of them. That list says which have a test that is marked as expected to fail. A name with "rest" is what the entry of that name left.

Bug entries numbered U1 to U21 in this journal are older, and are of other bugs.

## Shown on real nodes

Nothing was tried yet for these.

| Bug | How it shows | Cause |
|---|---|---|
| B172 | After an amendment of pay, `status` and the doctor say that a healthy client needs the handoff header. | `Gatherer.readHandoffs` lists every swap, even one that changed no power. |
| B173 | The view shows no missed blocks for an overlap's old validator. B148 fixed its other answers about leavers. | Not traced |
| B174 | Once a member names x/gov's account as its payee, `propose check` fails every amendment, which passes all the same. | The tool takes every module's account for blocked. |
| B175 | After a partition of 186 s, a stock chain stayed stalled for 65 to 69 s more. After 520 s, it was 177 s. | CometBFT dials persistent peers ever less often. |
| B176 | One failed sync during block sync ends a node on the chunked store. | `Store.Commit` panics, and only consensus recovers that. |
| B177 | `edit-validator --name` takes `Cedar` with a zero-width space, or `cedar`, beside a `Cedar`. | The module compares names otherwise than the tool. |
| B178 | At 250 ms a block, the swap came 1.7 s after the arming. | `Progress.expectedHandoff` turns the 3 s into a count of blocks. |
| B186 | With 34 bridges that nobody kept, `export --trusted-height` on a state-synced node says that a header is pruned, though the module has both that it needs. Couriers still cross. | The search tries only the first 32 landmarks above the client. |
| B187 | With 30 bridges to send, a courier showed `unreachable` for 35 s. | A header that was sent is not checked again until the backlog is empty. |

## Described elsewhere

| Bugs | Entry |
|---|---|
| U1 | [left-after-the-deletions](left-after-the-deletions.md) |
| U2, U31, U44 | [a-lost-set](a-lost-set.md) |
| U3, U43 | [a-view-for-explorers](a-view-for-explorers.md) |
| U4, U5, U6 | [stale-proposals](stale-proposals.md) |
| U7, U15 | [internal-review-32](internal-review-32.md) |
| U8 | [signing-infos](signing-infos.md) |
| U10, U34 | [README](README.md) |
| U11, U12, U38 | [at-full-size-again](at-full-size-again.md) |
| U13, U14, U23, U39 | [headroom](headroom.md) |
| U16 | [the-long-checks-for-0.4.0](the-long-checks-for-0.4.0.md) |
| U17 | [bug-K5-few-cores](bug-K5-few-cores.md) |
| U18, U48 | [internal-review-35](internal-review-35.md) |
| U19 | [bug-H9-tests-on-a-noisy-host](bug-H9-tests-on-a-noisy-host.md) |
| U20, V212, M130 | [internal-review-34](internal-review-34.md) |
| U21 | [README](../node/internal/catchup/README.md) |
| U24, U27 | [overlap](overlap.md) |
| U26 | [bug-K13-hermes-alone](bug-K13-hermes-alone.md) |
| U28, U32 | [one-member-at-a-time](one-member-at-a-time.md) |
| U29 | [who-governs](who-governs.md) |
| U33 | [what-no-node-can-do](what-no-node-can-do.md) |
| U42 | [public-wiring](public-wiring.md) |
| U47 | [trust](../docs/trust.md) |
| U52 | [a-quorum-for-the-latest](a-quorum-for-the-latest.md) |
| U55 | [wasmd-by-the-manual](wasmd-by-the-manual.md) |
| V179 | [bug-V179-a-blocks-lookups](bug-V179-a-blocks-lookups.md) |
| G102 | [bug-G102-two-stalls-with-tmkms](bug-G102-two-stalls-with-tmkms.md) |
| S33 | [internal-review-31](internal-review-31.md) |

## Never explained

These may be wrong answers. Nobody has reproduced them.

| Failure | What was seen |
|---|---|
| U57 | [35 false answers](internal-review-35.md) in a starved run, of which only one block's were traced to lagging readers |
| U58 | [Two payments and two refunds](internal-review-29.md) were missing when the records ended. |
| U60 | [2,748 payments](larkspur-at-its-peaks.md) failed in their blocks. Timeouts are assumed. |
