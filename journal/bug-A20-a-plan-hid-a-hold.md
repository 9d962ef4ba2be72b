# A20. A pending plan hid a held update from `status`, the doctor and the alert

Found by an internal tester. It broke D59.

**How it showed.** The chain was holding an update for lack of a live quorum. As soon as a plan was pending, `status` and the doctor dropped it, and `changeover_update_held` fell to 0, though it would still be applied at `max_hold`.

**Cause.** While a plan is pending, the chain's answer describes the plan's set, and not the held one. So the picture left the hold out.

**Fix.** The hold and its end are shown. Its set is empty meanwhile, so those who are not ready go unnamed.

**Tests.** `TestAPlanDoesNotHideAHeldUpdate` failed before, and the doctor has a new case. The tester's script now passes.

**Cost.** None.
