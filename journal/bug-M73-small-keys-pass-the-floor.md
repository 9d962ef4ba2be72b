# M73. Strangers with four coins took a follower by a list's small keys

**Found by** reading, in an internal test of 9 January. The test below then showed it.

**How it showed.** A hub handed over to a list with four keys of power 1. Strangers bonded a coin under each, the set counted, and every honest entry lapsed.

**Cause.** The floor counted validators and not power, and seats are shares.

**Fix.** A new set counts only if its candidates back `min_opted_in` of it, or half of the share that they backed before. The second keeps a chain following that is a little below its minimum.

**Test.** `TestStrangersWhoBackOnlyTheSmallKeysOfAListTakeNoSeat`.

**Cost.** If over half of the opted-in power really leaves the hub at once, and too little is left, the last good set stays, with the alarm.
