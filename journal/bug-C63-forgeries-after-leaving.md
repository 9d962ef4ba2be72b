# C63. After the chain has left, a provider's validators can forge headers above L unpunished

Found by the internal test of IBC, 9 January (ibc/3).

The provider refuses the report, because the true header of that height is the new set's and cannot be verified from the old one. By the tester's reading, a later trusted height would not help: an unmodified provider punishes only those who signed both headers.

**No report can punish them.** In ICS 7.0.1, `CheckMisbehaviour` takes only two headers of one height, and `GetByzantineValidators` returns only those who signed both. Evidence of double voting needs two votes of one height too.
Above L the old keys sign nothing true, so one forgery is all that exists. Only a changed provider could punish that.

It stays open. Couriers could still freeze the clients that hold the forgery. `TestAProviderCanVerifyTheReportOfAForgeryAboveAHandoff` is marked, and shows the first objection alone.
