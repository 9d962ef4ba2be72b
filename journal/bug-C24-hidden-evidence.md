# C24. One lying endpoint could hide evidence until the courier restarted

A courier searched each block once, through whichever endpoint it preferred just then, and believed that endpoint about whether the block held evidence. Its mark then moved past the block.
A false history or a false height moved the mark too. By reading, a thousand forgeries stopped the search, a forgery replaced true evidence against the same validator, and an endpoint of the provider had a charge dropped by calling it settled.

Every endpoint of the chain is now searched, by its own heights and history, with a mark and a list of charges of its own, for 30 s at a time. A charge stands until every endpoint of the provider has called it settled, or for a day after one has.

`TestALyingEndpointCannotHideEvidence` puts a real double vote in a block, and failed before. It now also has an endpoint that denies the handoff. `TestOneEndpointOfTheProviderCannotHaveAChargeDropped` is of new code, so it has no earlier failure.

**Cost.** Each endpoint of the chain gets about three requests a second, and each is searched 100,000 blocks back at a start. One that hangs adds 10 s to each round.
