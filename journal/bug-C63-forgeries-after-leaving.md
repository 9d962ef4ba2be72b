# C63. After the chain has left, a provider's validators can forge headers above L unpunished

Found by the internal test of IBC, 9 January (ibc/3).

The provider refuses the report, because the true header of that height is the new set's and cannot be verified from the old one. By the tester's reading, a later trusted height would not help: an unmodified provider punishes only those who signed both headers.

Open: not yet tried. Couriers could instead freeze the clients that hold the forgery. `TestAProviderCanVerifyTheReportOfAForgeryAboveAHandoff` is marked, and shows the first objection alone.
