# A5. Gaia could not be rehearsed

**How it showed.** Every node panicked as it started: Gaia finds its chain id through the option `genesis_file`, which was empty.

**Cause.** The rehearsal's `config.toml` named only what differs from the defaults, and an application reads that file among its options.

**Fix.** For a team's own daemon, the rehearsal's settings are laid over CometBFT's whole default file.

**Test.** `TestADaemonCanFindItsGenesisFileByItsOptions`. Gaia itself was not run again.

**Cost.** Where a daemon has defaults of its own for `config.toml`, a rehearsal now uses CometBFT's.
