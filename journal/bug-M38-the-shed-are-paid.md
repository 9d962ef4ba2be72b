# M38. A provider's validator that is shed is still paid in full

**Found by** the internal test of hubs, January 2027 (hubs/8).

**How it showed.** It got its whole fifth of the rewards on the provider.

**Cause.** The provider shares them by its own set, and is never told of shedding.

**Open:** not yet tried. `TestAProviderIsNotPaidForAValidatorThatIsShed` shows it.
