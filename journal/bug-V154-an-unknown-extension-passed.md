# V154. A snapshot with an unknown extension passed its check

**Found by** the internal test of inputs, January 2027.

**How it showed.** A joiner fetched and imported such a snapshot six times before it took another.

**Cause.** The check looked only for extensions that were missing.

**Fix.** One that the application lacks makes the snapshot false, before any import.

**Test.** `TestASnapshotMustHaveJustTheApplicationsExtensions` failed before the fix.
