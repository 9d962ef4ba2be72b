# T103. A node did not start again if its data was behind a link into another mount namespace

Found by CI, 9 January.

**How it showed.** After a full disk the node exited with `check the data: lstat ...: no such file or directory`, on both stores. Neither the disk nor the crowded machine had a part in it.

**Cause.** Since T95 each start rewrites the consensus log, by `durable.Replace`. That resolved every link in the path by its text, and the text of `/proc/PID/root` leads elsewhere than the kernel does.

**Fix.** It resolves the path only if the file itself is a link.

**Test.** `TestAFullDiskEndsTheNodeAndLosesNothing`, unchanged, failed before.

**Cost.** None.
