# C11. Strangers' clients could use up the whole budget for refreshes

A share was looked at before a transaction, which could then be of any size. Now no message may take over 2.5 million gas of a reserve, so 33 shares always fit, and the courier sends fewer headers when it is refused.
Shares belong to places among the live clients and not to ids, of which a stranger can have any number. A client that is about to be lost also has [a last resort](bug-C3-a-liar-empties-the-account.md).
`TestStrangersClientsCannotUseUpTheRefreshesOfAnHonestOne` shows it. A packet that is dearer than that is not carried from a reserve either.
