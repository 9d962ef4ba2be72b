# G25. A sign state backup that was only touched counted as restored

An internal review found it in the second fix of [K7](bug-K7-restored-whole.md), which took the file for restored if it had last changed over a second after the time written in it.
A `chown` or `chmod` does that, and many containers run one at each start. So can a crash that keeps the time of a write and not its bytes. A set that restarted so would have waited for an override, against 4.7.
`TestABackupThatWasOnlyTouchedIsNotTakenForACopy` showed it on the guard, and no network was run.

**Fix.** The file is written anew and renamed into place, and names its own time of birth, so older content is known wherever it is put. No write can be torn either.
A hard link to a former file would keep both its birth and its old content, so it is given the next content, which marks it as a copy (`TestABackupThatIsRestoredFromAHardLinkIsNotOld`).

**Cost.** One more sync, of the folder, for each write. A write needs free room, so `config/prevoted` now leaves 16 MB (`TestPrevotedBlocksDoNotFillTheirDisk`).
On a file system with no times of birth the time of change still counts, with 5 s for the write, and so does a `chown`. To ignore it there was tried first, and would have let a restored set sign twice
(`TestAnOldBackupIsNoticedWhereFilesHaveNoTimesOfBirth`, which tests the rule, and no such file system).
