# G16. A replaced warrant still spoke for its validator

Calls were ordered by time alone, so an old p2p key hid the validator's calls behind later dates. A node that has heard a warrant now heeds no earlier one, and a call by the consensus key outranks both until it lapses.
`TestAReplacedWarrantCannotSilenceItsValidator` shows it.

Nodes keep that in memory, so one that has yet to hear the new warrant believes the old. **Cost:** a validator that goes back to an old p2p key must delete its old warrant.
