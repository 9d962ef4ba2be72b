# C26. With several links, an endpoint of the chain could be preferred for good

Found by reading, while C22 and C23 were being fixed.

Each link's survey moved the chain on to its next endpoint, every 30 s and all at about the same time. With two links and two endpoints, the second undid the first. By reading, a liar or a stopped node could then hide for good that one of the chain's own clients was about to expire.

Each link now counts its own turns, and names the endpoint. `TestEveryEndpointHasATurnHoweverManyLinksAChainHas` fails with the old line. It cost nothing.
