# B68. A recovery under a provider paid nobody

**How it showed.** In an internal review, `--keep` gave a list with no pay and no payees, where the provider had had a quarter of the fees. Only a vote can give a member its first payee.

**Cause.** The pay was read only from a list's or a followed chain's terms, and a consumer knows no account of its validators.

**Fix.** The list gets the provider's share, and the output says that a list's is of inflation too. `--keep` is refused if the list would be paid and would have no payee, unless that was so before. The survivors then publish listings for the keys that they have. To derive payees from the provider's operators would pay accounts that nobody holds, where the chains' keys differ.

A chain on staking comes back on a list that is paid 0%. That is the same pay, since stakers and their validators are then paid by stake, with commission, as before. The output now says so.

**Cost.** Under a provider, survivors need listings, or `--pay 0`.

**Test.** The story `provider` of `TestTheGuidesLeadThroughAChangeover`.
