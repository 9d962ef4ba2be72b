# C48. A courier froze the client of a hub that had upgraded honestly

Found by the internal test of hubs, January 2027 (hubs/1).

Within two seconds of `hermes upgrade client`, the courier "reported a fork", and the client was frozen. The doctor called the same state forged.

**Cause.** An upgrade stores a stand-in at the new height, with no root, and with the time and next validators of the last block before the upgrade. `Refute` compared it with that height's header, and sent the true one. ibc-go freezes a client on any two states of one height.

**Fix.** `Client.Agrees` is now the one comparison, for the courier, the doctor and the route's check. It finds the blocks around a stand-in's date, and asks whether it names the validators of that moment. It says no only on headers that the validators of the report's own header have signed, or if the stand-in is dated after its own height. Where it cannot tell, it fails, and nothing is sent.

Never refuting a stand-in would have been shorter. But a stand-in names validators, and one that was proven by a forged header names the forger's.

**Tests.** `TestOnlyAFalseUpgradeIsReportedAsAFork` and `TestOnlyAFalseUpgradeIsCalledForged`.

**What is left.** The courier had no authority, so anyone can send what it sent, while the client trusts a header below the stand-in. That is ibc-go's behaviour, on any chain whose counterparty upgrades and keeps its id.
