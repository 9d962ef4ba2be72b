# T26. `convert-store` cannot always be run again

**How it showed.** An internal review found it at 156772d. No data is lost.

The command commits the chunked store, and then changes `app.toml`. If it is killed between the two, the node starts on stock IAVL as before. Once it has made a block, the command fails with `the store already holds version 17`,
and does not say what to do. Removing `data/chunked.db` lets it run. The review made that state by putting the setting back after a conversion.

**Cause.** The command takes a chunked store that is not empty only if it has the stock store's latest hash.

**Fix.** A chunked store that is behind the stock one is set aside, and made again. One that is further on is refused as before.

**Test.** `TestAConversionThatWasLeftBehindIsMadeAgain` failed before.

**Cost.** Room for the first conversion, until the node is next `ready`.
