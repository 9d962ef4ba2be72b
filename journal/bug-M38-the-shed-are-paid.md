# M38. A provider's validator that is shed is still paid in full

**Found by** the internal test of hubs, January 2027 (hubs/8).

**How it showed.** It got its whole fifth of the rewards on the provider.

**Cause.** The provider shares them by its own set, and is never told of shedding.

**Two promises conflict.** A shed validator was to be neither paid nor jailed. An unmodified provider shares a consumer's rewards by power among its own set for that consumer, and the only packet by which a consumer can change that set is a report, which jails.
To pay less, or nothing, takes from those who sign in the same proportion, and so was not built.

**What was done.** A provider's validator goes on missing blocks while it is shed, unless it has a heartbeat or its grace. It is reported in the block in which an unmodified consumer would report it, and the provider then stops paying it. Shedding gains it nothing.

**Cost.** It can be jailed on the provider, as it would be with no plan. Until then it is paid, as any validator is that is down.

**Still open.** The internal test of the module's fixes, 9 January, saw that the script which passed had been eased: a downtime window of 40 blocks for 100, and the fee after 60 blocks for 25.
With the original timing the shed validator earns its whole fifth. A report at the moment of shedding would end that, but would jail a validator for a clean stop of a few seconds, and so was not built.

**Tests.** `TestAProviderIsNotPaidForAValidatorThatIsShed`, which is marked, and `TestAProvidersValidatorThatIsShedIsReportedWhenASeatedOneWouldBe`.
