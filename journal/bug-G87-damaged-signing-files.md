# G87. The guard believed damaged files, and took unread ones for empty

Found by reading, from two leads of [an internal review](internal-review-25.md).

**How it showed,** in tests of the guard:

- With a digit changed in both copies of `signing_lock.json`, the key had no lock, and did not count as having lost it.
- With one changed in the precommit of `last_signatures.json`, a wiped node took the file to show that it had not precommitted.
- With one changed in `signing_presence.json`, a long absence passed for a halt.
- A failed read of any of those, or of the consensus log, counted as an empty file, which was then written over.
- After an unmodified node, a lock from an earlier round was only in the consensus log. CometBFT goes on if it cannot replay that.

**Cause.** Each reader kept what verified and dropped the rest, so the lack of a signature was believed.

**Fix.** The lock and the presence have a checksum. A backup that is damaged in part shows what was signed, and vouches for nothing. A failed read ends the start. The guard takes a lock from the log if an unmodified node signed last.

**What held.** One read of the consensus log was failed at each of six starts of a needed validator that had prevoted. Twice it exited. Four times CometBFT skipped a "corrupted entry", and the chain went on with no evidence: the guard's own files have the position and the lock.

**Tests.** Those of `damage_test.go`.

**Cost.** A node that may not read one of these files no longer starts. A file that is edited by hand counts as damaged, unless its `checksum` is removed.
