# M71. An export forgot notices, and a slow stop outlasted its own

**Found by** reading, in an internal test of 9 January. The test below then showed it.

**How it showed.** After a restart from an export, the next clean stop stalled the chain. A node that signed for 40 s after its notice had none when it went.

**Cause.** The export left notices out as something that a chain learns again, but their senders are gone. And a signer's notice lapsed with a heartbeat's life, 20 s.

**Fix.** The genesis state lists those whose notice stands. A signer's notice lapses after a minute and 16 blocks.

**Test.** `TestAnExportKeepsNotices` and `TestANoticeStandsForAsLongAsItsNodeMayTakeToStop`.

**Cost.** One that returns on the SDK's own `start` counts as leaving for a minute. `TestANoticeExpiresIfItsSenderSignsAgain` waits that long now.
