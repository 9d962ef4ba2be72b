# Internal review 38: couriers, the view, and the fixes of the fixes

10 January 2027. Two testers that had written none of the code had 20 minutes each, on four cores. One took the couriers, `export` and the view at 7dd2786f. The other took the fixes that [review 37](internal-review-37.md) had led to.

**They found seven bugs.** One was a fork that a fix had claimed to close.

| Find | Outcome |
|---|---|
| A slow clock at the start still freed a restored validator. | Fixed: [B179](bug-B179-a-slow-clock-freed-restored-validators.md) |
| After a fast clock, a remote signer's node signs nothing until it restarts. | Open, as in 0.4.0; see B179 |
| A sentry that is stopped a second into a stall at L does not exit. | Open, as in 0.4.0; see [B182](bug-B182-sentries-that-left-too-soon.md) |
| Stuck endpoints let transfers expire. | Fixed in part: [B184](bug-B184-stuck-endpoints-were-pardoned-together.md) |
| The view's redirect shut browsers out. | Fixed: [B185](bug-B185-the-views-redirect-shut-browsers-out.md) |
| Bridges hide a handoff from `export`, and raise a false alarm. | [Open](open-bugs.md): B186 and B187 |

A unit test that sets a field by hand says nothing of whether the program sets it. A script that compares only blocks misses a validator that signs again and gets none.

## What held

Each was run once: 93 bridges with a restart from an export, at under one transaction each; 73 broadcasts, which the view treated as its node did; the earlier scripts of B26, B27, B180, B181 and B182; and `join` with a bad setting, which kept its data.

## Not tried

B28, B29, B148, B167's own case, B26's migration, the bridges across the upgrade from 0.4.0, lying endpoints, and faults under load. No tester has tried the last change to B179, or B184 and B185.
