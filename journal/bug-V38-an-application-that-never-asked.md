# V38. An application that did not read `iavl-disable-fastnode` kept IAVL's index on

**How it showed.** Suspected by an internal review of [V36](bug-V36-the-next-blocks-values.md)'s fix. Such an application still had the index, and so could give a query the next block's values.

**Cause.** The node overrode the setting, and relied on the application to hand it to BaseApp. Without that, the SDK turns the index on.

**Fix.** `Load` and `LoadHeight` of package `wiring` turn it off in the store itself. The node runs no application that was loaded otherwise, so its override has gone.

**Test.** `TestIAVLsIndexIsOffThoughTheApplicationNeverSaysSo` failed before. V36's test on a real node passes as it was.

**Cost.** The index is off in every binary that has the module, also under the SDK's own `start`.
