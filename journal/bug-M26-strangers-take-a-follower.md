# M26. Strangers with 0.1% of a hub's stake took every seat of its follower

**Found by** an internal review, as K4-11. The internal test of known bugs, January 2027, showed that it takes no luck.

**How it showed.** A hub handed over to a list whose powers added up to its stake. Strangers bonded one coin each under the listed keys, opted in, and took the follower with no alarm.

**Cause.** Staking lets anyone register any key. The module compared only totals, and gave a key's power to whoever had registered it.

**Fix.** An opt-in proves the operator's own power in staking, and counts for at most a tenth more. If its key has more, it does not count towards `min_validators`, so a set of such keys is refused, with the alarm. That is checked against every later set too, since a stranger can register a key before the hub hands over.

An entry that is outgrown is `outdated`, which couriers already prove again. Their proof ripens just after the set, so the set waits for renewals that came within its own delay. The entries of 0.2.0 have no stake, and are renewed in the same way: none is taken on trust.

**Tests.** `TestStrangersCannotClaimKeysThatHaveMorePowerThanTheirStake`, `TestAnOptInComesWithItsOwnOperatorsStake`, `TestAValidatorThatOutgrowsItsProvenStakeKeepsItsPlaceWhileThatIsProvenAgain`, `TestAFollowerOfVersion2KeepsItsSeatsWhileItsStakesAreProven`, and `STAKE_BACKS` in the model.

**Cost.** `MsgProveOptIn` has two more fields, so couriers of 0.2.0 can prove no opt-in. A set can wait for two delays. With no courier, a validator whose stake grows by a tenth must opt in again to gain by it.

| Also considered | Why not |
|---|---|
| Only seat by the lesser of stake and power | Seats are shares, so strangers who are alone still get all of them. |
| Use the record's tokens | The hub's tokens for a unit of power are not in its state. |
| Prove every stake with each set | Some hundreds of kilobytes for each set of a large hub. |
| Have the hub's consensus key sign the listing | Its signer would have to sign something that is no vote, under the hub's chain id. |

So possession of the hub's key is still not proven. A stranger who really bonds 10/11 of a listed key's power under that key is seated, as any validator with that stake would be.

At first only a later set outdated an entry of 0.2.0. The internal test of these fixes (chain2/3) found that one which waited at the upgrade was then refused, and could not be proven again until that set came, which on a quiet hub takes eight hours. Such an entry is now outdated at once. `TestOptInsThatWaitAtTheUpgradeAreProvenAgainWithNoNewSet`.

The first fix also dropped an entry that its key had outgrown. The same test (chain2/1) delegated 11% to a validator for a moment, and proved the set of that moment. No renewal could show that stake, so the validator lost its seat. The entry now stays, with the weight of its stake. `TestABriefDelegationUnseatsNobody`.

One run of `follow-churn` then failed check 5.6, with a step that was not towards the newest set. By reading, it fell due while that set waited for a renewal, and went towards the one before. Such a step now waits too. `TestNoStepIsTakenTowardsTheLastSetWhileTheNextWaitsForARenewal`.

On an overloaded machine, `follow-churn` failed 5.2 and 5.6 in both runs after that. Renewals came up to nine seconds after their sets, with a delay of three. By reading, those sets counted with an outgrown entry at its old weight, where the audit asks for the header's exact powers. The largest difference was 0.8% of the power.

## Renewals that come after a short delay

**What the record showed.** Two more overloaded runs failed in the same way, and a less loaded one passed. A proof waits for ten blocks as well as for the delay, but a set waited only for renewals from within the delay's three seconds. These came four or five blocks after their set, with two results:

- A set that outgrew four entries left too few for `min_validators`, so it was refused until their renewals had waited. Steps went on towards the set before it, and one took the last of a seat whose stake had grown. Most failures were of this kind, which the reading had missed.
- A set that outgrew one entry counted, and steps went by that entry's old stake and a tenth.

**Fix.** While the set that counts, or a refused one, outgrows an entry, no step is taken and no swap is offered. That lasts until `MaxHeaderAge` after the set's proof, which is the time that a courier has. Removals do not wait. Weights and the floor are unchanged, so a stranger gains nothing when the wait ends.

A bound by the set alone would let a brief delegation in each delay stop every step. So a step waits at most `MaxHeaderAge` from when it was due, and the swap as long from the end of the gate's patience.

**Tests.** `TestAStepWaitsForARenewalThatComesAfterAShortDelay` and `TestASwapWaitsForARenewalThatComesAfterAShortDelay` fail without the fix. `TestSetsThatAlwaysOutgrowAStakeStopNeitherTheSwapNorTheSteps` guards the bounds. Two runs with the fix, beside the two that failed, passed 5.2 and 5.6.

**Cost.** With a delay of under a minute, brief delegations can add a minute to each step. With a longer delay nothing changes, since a courier's time is over when the set has waited. An entry that no renewal backs by then still counts for its stake and a tenth, as the guide says, and check 5.6 would report that.
