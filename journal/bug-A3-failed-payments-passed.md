# A3. A chain on which every payment failed after the switch passed

**How it showed.** A daemon that looks the proposer up in staking failed every bank payment and rejected every transfer from L+1 on. Its rehearsal passed.

**Cause.** No check read a payment's result, and an error acknowledgement counted as a packet carried.

**Fix.** A payment of the load that fails in its block fails 4.1, unless it is a packet that IBC itself had to refuse: late, or on a closed channel or a dead client.
A team's own message may fail for its own reasons, which is listed as unchecked; a type that succeeded up to L and failed every time after it, three times or more, fails 4.1.
Only a delivery counts for 2.9 and for a link's time to recover, and a rejected transfer of the load fails 3.8.

**Tests.** `TestARehearsalFailsAChainOnWhichNoPaymentSucceedsAfterTheSwitch`, on that daemon, and those in `lab/audit/success_test.go`.

**A hole.** An internal review found that one success after L was enough for a team's message to pass, as it would have where the sets overlap and some proposers are still in staking.
A second found that one failure before L was then enough. A type that fails more often after L than chance explains now fails 4.1, whatever it did before.
The test's row `once, and then nearly always` failed before that.

**Cost.** A team's own `MsgSend` cannot be told from the load's, so it must not fail. Nor may the team's chain turn away the load's transfers, as a limit on their rate might.
