# M76. The consumer's parameters could halt it, or be dropped by an export

**Found by** reading, in the internal test of sources, January 2027. The test below then showed it.

**How it showed.** A `provider_reward_denoms` entry of 120 characters, with no channel, made `EndBlock` panic. After a proposal that left `enabled` out, a restart from an export paid the provider nothing.

**Cause.** The names were checked before their prefix was added. The export went by a flag that nothing else reads.

**Fix.** The names are checked as the bank will see them. The export goes by whether there is a provider's client.

**Test.** `TestARewardCoinWhoseNameWouldFailABlockIsRefused` and `TestAnExportKeepsAConsumerWhoseParametersLeftEnabledOut`.

**Cost.** None.
