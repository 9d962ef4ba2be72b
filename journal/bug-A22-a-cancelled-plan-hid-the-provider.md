# A22. The doctor dropped its checks of the source in power once a later plan was cancelled

Found by an internal tester, by reading. It broke D59.

**How it showed.** A provider was in power, and a plan to leave it was cancelled. The doctor then said nothing of the consumer, its validators, the provider's unbonding period or the rewards, and did not call them skipped. So it was with a list.

**Cause.** It looked only at the latest plan, and at none if that was cancelled.

**Fix.** It then examines the latest plan whose swap was made. A short evidence window stays a warning there, since no plan is in view.

**Tests.** `TestTheProviderInPowerIsStillExaminedOnceALaterPlanIsCancelled` failed before. It was not tried against a live provider.

**Cost.** None. While a plan is pending, the doctor still examines that one alone.
