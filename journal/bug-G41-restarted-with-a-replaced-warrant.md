# G41. A node that restarted with a replaced warrant never asked for another

Found by an internal tester of [G39's fix](bug-G39-a-standby-took-the-warrant.md).

**How it showed.** One of four validators was down. Another ran two nodes side by side on one signer. Both were killed between two blocks, and only the one with the earlier warrant came back. It said `no_quorum` for good, in three runs of three, though its signer could have given a warrant.

**Cause.** A node in doubt asked for one only if it had forgotten a signature. This one had signed the last vote itself. And it stayed in doubt because nobody heeded its calls.
Its warrant was also older than it need have been: each race that it lost to the other node's vote doubled its pause, up to 1,000 heights.

**Fix.** A node in doubt also asks if its warrant has been replaced, or may have been. It does so on the same terms: after 15 s, level with its peers, for a decided height, and above all that it has been shown. A warrant clears nobody, so the roll call follows.
It never asks at or below the height of the other node's warrant. A signer that has given it one before is asked again within seven heights.

**Test.** `TestANodeThatRestartsWithAReplacedWarrantAsksForAnother` and `TestASignerThatHasGivenAWarrantIsSoonAskedAgain` failed before.

**Cost.** Such a stall still lasts over 15 s. A signer with two nodes refuses more requests. Where it can give no warrant, [G42](bug-G42-a-failback-in-a-stall.md) remains.
