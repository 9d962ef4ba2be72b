# T80. An init that failed left default settings in a used home

A lead of the internal tests, January 2027.

**How it showed.** A container's `init || true; start` on a home that had lost `app.toml` would run with defaults, and prune.

**Cause.** `init` was exempt from the refusal to invent settings. The SDK writes them before the command finds that there is a genesis file, and fails.

**Fix.** Only `init --overwrite` is exempt.

**Test.** `TestNoCommandInventsSettingsForAHomeThatHasData` now tries `init`, and failed before.
