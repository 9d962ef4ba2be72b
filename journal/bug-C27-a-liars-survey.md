# C27. A liar's survey could have an honest pair's last resort pay

Found by reading, while C22 and C23 were being fixed.

[A turn at the last resort](bug-C19-a-longer-way.md) kept to one pair of endpoints, but took the host's time and the client's place from the last survey, which any endpoint may have answered.
With the clock put forward, a new client seemed about to expire. With a stranger's client put first, it was paid for with what is kept for older ones. Either could spend an honest part of [the reserve](bug-C22-a-modest-account.md).

The pair is now asked for both. `TestALastResortTakesNeitherTheTimeNorAClientsPlaceFromASurvey` failed on both counts before.

**Cost.** One more request in each turn, and for unnamed clients a listing for each pair, at most every 30 s.
