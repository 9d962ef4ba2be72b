# U14. A damaged manifest panicked the audit

**How it showed.** With no `block_time`, or with `no_hub_link` beside packets, the program died with exit 2.

**Cause.** The manifest has no checksum, and was not looked over.

**Fix.** Such a manifest is refused as damaged. A panic in a check now fails that check, and the others are still made.

**Test.** `TestADamagedManifestCausesNoPanic`.

**Cost.** None.
