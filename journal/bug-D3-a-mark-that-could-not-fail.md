# D3. A marked test could not fail

Found by the internal review of the known bugs, January 2027.

**How it showed.** A test that was marked as expected to fail passed whatever it died of, and also once its bug had gone.

**Fix.** `knownbug.Open` takes the pattern of the failure. The test fails if it passes, hangs, or fails otherwise.

**Tests.** `TestAMarkHoldsForNothingElse`.

**Cost.** A marked test must show its bug every time. Those of K5 and K15 have each passed once, so `make links` can now fail on a machine that is fast enough. Neither is in CI, and neither was run with the new mark.
