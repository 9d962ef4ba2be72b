# G101. A validator on a new disk needs its operator (open)

Found by the internal test of the promises at 0.3.0 (promises/1). One of four validators was away. Another came back on a new disk, with only its two keys and its settings. The chain stood still until the override, where unmodified nodes resumed in 9 s.

**Cause.** The lease names the lost home, and the new one cannot show that it is that home's heir.

**Why it stays.** Take two runs. In one, the holder's disk is destroyed in a stall, and a new home gets its keys. In the other, the holder is only partitioned with a proposal, and a second home gets the same keys. The new home has the same files and hears the same messages in both. If it signs in the first, it double-signs in the second.
To let a home with the holder's p2p key pass for the holder was weighed. It would widen [G49](bug-G49-a-twin-in-step.md) to every spare that was set up from a backup of `config`.

**What changed.** The way out is now [one command](no-standby-with-a-local-key.md), which the node's last words name. Unlike the override it keeps the rules for lost sign state. The price is that such a validator needs it on a moving chain too, where it used to take over by itself.
A validator on a remote signer needs neither, since its signer shows whose it is.

The review's script now fails in its set-up, where it asks the returned node for its height. That fits a node that has stopped to ask for `take-key`; its log was not read.

**Tests.** `TestAValidatorOnANewDiskEndsAStallByItself` is marked. `TestAValidatorOnANewDiskEndsAStallOnceItTakesItsKey` and `TestASecondHomeSignsNothingInAStallUntilItTakesTheKey` are of the way out. A rehearsal's `wipe` with `whole = true` loses a home, and runs the command, as in `TestAValidatorThatTakesItsKeyOnANewDiskEndsAStall`.
