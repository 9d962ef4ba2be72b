# T80. An init that failed left default settings in a used home

Found by the internal test of upgrades, January 2027 (upgrades/2).

**How it showed.** A container ran `init || true; start` once without its `app.toml` and consensus key. `init` failed, but had written default settings and a new key, and reset the sign state to height 0. The node ran as another validator, and pruned its history.

**Cause.** `init` was exempt from the refusal to invent settings. The SDK writes all of that before it finds that there is a genesis file.

**Fix.** `init` refuses a home that has data, before the SDK's hook, even with `--overwrite`.

**On the way.** The first fix only ended the exemption. That left the key and the sign state, if the settings were there.

**Test.** `TestInitChangesNothingInAHomeThatHasData` failed before.

**Cost.** To use a home for another chain, reset its data before `init --overwrite`, and not after.
