# C54. On a connection that Hermes had opened, forgers with under two-thirds went unpunished

Found by the internal test of IBC, 9 January (ibc/5).

The provider refused the evidence of a header that 34% had forged. The doctor found nothing, and the practice network had the fault.

**Cause.** The provider verifies a forged header with its own client of the chain. It makes a stock consumer's at a trust level of 1/3, but a changeover reuses one, and Hermes's default is 2/3.

**Fix.** `propose consumer` and `propose plan` refuse such a connection, and say how to open another. For the doctor and `propose check` it is a problem. The practice network makes the provider's client at 1/3. No courier can mend it, since no update changes a client's level.

**Tests.** `TestNoConsumerIsDraftedOnAClientThatLetsForgersGoUnpunished`, and a case of `TestEachRuleFindsItsOwnTroubleAndNoOther`.

**Cost.** Many chains will need a second connection, whose rewards reach the provider as another voucher than its users know. A chain that has already joined needs a new consumer and a new plan. The module does not check the level, so a plan that is written by hand can still name such a connection.
