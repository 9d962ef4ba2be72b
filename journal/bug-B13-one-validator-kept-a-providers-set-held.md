# B13. One of a provider's validators could keep the set held

**Found by** an internal review.

**How it showed.** A validator with a third of the power assigned a new key before each `max_hold` was up, and the alarm never came. By reading, any validator whose type of key the chain refuses froze the set, with the alarm.

**Cause.** Each key has its own clock, and keys are free. And one refused key made the whole offer unusable.

**Fix.** The alarm also comes once a hold has lasted three times `max_hold`. It sheds nobody, so a newcomer still gets its own time under staking. A provider in power is seated without refused keys, if the others are a quorum of its set. Before the swap such a set is still refused.

**Weighed.** One clock for the whole hold would blame a newcomer who has had no time. With no floor, a few small keys could take the chain.

**Cost.** The provider goes on paying a validator that is left out.

**Tests.** `TestNewKeysDoNotPutTheAlarmOffForEver` and `TestOneKeyOfAnotherTypeDoesNotFreezeAProvidersSet`.
