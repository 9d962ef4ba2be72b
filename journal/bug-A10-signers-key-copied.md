# A10. `--state` copied a remote signer's key

**How it showed.** `tmkms/secrets/x.key`, a signer's shard and a mnemonic were copied into the run's folder.

**Cause.** Every folder that was not on a list was taken for state, and keys were known by their form.

**Fix.** Only the store is copied, with CosmWasm's usual folders and those that `extension-folders` names in the home's `app.toml`. The search for keys within those stays.

**Tests.** `TestACopyHasNoKeyOfARemoteSigner`. `TestACopyHasTheStateAndNoKey` now names its `data/blobs` in `app.toml`.

**Cost.** A chain that keeps state in any other folder must name it there. The trial refuses a copy that lacks an extension's files.
