# B67. After a recovery, a member's requests were signed for the former chain id

**How it showed.** An internal review followed the guide, and ran `listing` and `edit-validator`. Both signed for the old id. The edit failed in its block, and blamed the home.

**Cause.** They preferred `client.toml` to the genesis file, and no step changed it.

**Fix.** If the two name different chains, and no flag decides, they refuse, and name both. The guide now edits `client.toml`. To prefer the genesis file would be as silently wrong for a home whose genesis file is stale.

**Cost.** Such a home needs `--chain-id`.

**Test.** `TestAHomeThatNamesTwoChainsSignsForNeitherUnasked` failed before.
