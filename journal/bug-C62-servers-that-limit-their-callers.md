# C62. Behind a rate limit, a courier never delivers L

Found by the internal test of a new user's path, January 2027 (user/4).

At five calls a second, its polling uses up the allowance. `join` never ends either, and `doctor` calls one 429 bad input. Nothing knows of 429, and work of several calls begins again after any refusal.

Open: not yet tried. `TestWorkOfSeveralCallsGetsThroughAServerThatLimitsItsCallers` is marked.
