# J12. A stranger's one chunk took minutes to verify

**How it showed.** A chunk of empty leaves was still being verified after 100 s, and 20 s after the node was told to stop.

**Cause.** A stranger's turn bounded the download alone, and verifying ignored the context.

**Fix.** Verifying counts towards the turn, and looks at that and at the context ten times a second.

**Test.** `TestAStrangersAttemptEndsInTimeHoweverMuchItsChunkUnpacksTo`. It passed in 61 s with the default turn of a minute, and now sets a turn of 6 s.

**Cost.** An honest stranger's snapshot may need a longer turn, which it gets once turns have gone round. Each stranger can still use up one turn.
