# C2. A stranger's client whose trust level overflows emptied the account

A level of 2^60/2^61 reads as one half, but CometBFT's arithmetic overflows on it and refuses every skip. The courier bought every header for such a client, outside every budget.

Every update now has a budget ([C3](bug-C3-a-liar-empties-the-account.md)), and a level that overflows counts as contrived, so it gets no last resort outside a handoff. `TestUpdatesOfAClientWhoseTrustLevelOverflowsHaveALimit` shows it.
