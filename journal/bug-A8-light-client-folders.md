# A8. The default `extension-folders` missed Gaia's light clients

**How it showed.** Code in `data/08-light-client` was committed to the state, and not synced.

**Cause.** The patterns went by `wasm` in the top folder's name.

**Fix.** They also match wasmvm's `state/wasm` in any folder of the home or of `data/`, and the folders on the way are synced too. The list that `init` used to write is taken to mean the default. Syncing every unknown folder was not chosen, since backups would be walked at each block.

**Tests.** `TestTheDefaultFoldersHaveTheCodeOfGaiasLightClients`.

**Cost.** Two more patterns to match at each commit.
