# M6. Governance could free the old stake before the changeover settled

**How it showed.** After a proposal that shortened unbonding or the age of evidence, a forgery two days after L cost nothing. A plan was accepted with no room for evidence.

**Cause.** The parameters were checked once, at the approval.

**Fix.** A changeover stores its unbonding period, and settles no sooner. Until then the three `MsgUpdateParams` fail if they would shorten it, let evidence expire before it, or lower the room for evidence or the penalty. Putting values back at the end of a block would be too late for stake that began to unbond within it.

**Tests.** `TestGovernanceCannotFreeTheOldStakeBeforeTheChangeoverSettles`, `TestAPlanIsRefusedIfABlockHasNoRoomForEvidence`, `TestParametersThatHoldTheOldStakeAreFreeOnlyWhileNoChangeoverNeedsThem`.

**Cost.** Those parameters cannot be lowered for some weeks. The wiring writes to a private map of the SDK's router. A software upgrade, or a module that sets parameters by a keeper, is not stopped.

The first fix let the unbonding period be shortened under a changeover that an earlier release had stored, with no period in it: `TestAChangeoverFromBeforeItsLiabilityWasRecordedHoldsTheOldStakeToo`.
And the doctor passed a draft that the chain would refuse for lack of room for evidence. Both are mended. Only routes that are registered before `Load` are guarded.

Services that were registered after `Load` escaped the guard. `Load` now takes any of the three routes that is empty, so the SDK panics at such a registration (`TestServicesMayNotBeRegisteredAfterLoad`).
