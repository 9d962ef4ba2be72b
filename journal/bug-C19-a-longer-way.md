# C19. An endpoint of the followed chain could spend every budget on true headers

[The last resort](bug-C3-a-liar-empties-the-account.md) kept to one endpoint of the chain that pays, but took headers from whichever endpoint the feed had. That one could make a client seem to need every header:
at any trust level by forging a tip and all beyond each step of the search, since [C9](bug-C9-a-long-path.md) pays for a path that has no end yet, and at a high level by leaving signatures out of true commits.
The host takes those headers, so honest endpoints' budgets paid, on every link, and nothing was left for L. By reading, it could also keep one search going for hours by answering slowly.

- A search drops each header that the client could skip, and one that ends unfinished makes the feed change its endpoint.
- A search for a client ends after 90 s, with what it has.
- The last resort has a budget for each pair of endpoints, one of each chain. The tip, the handoffs and the path all come from that pair.

`TestASourceCannotPadAPathWithHeadersThatTheClientCouldSkip` (256 headers before, one now) and `TestAnEndpointThatThinsCommitsSpendsNoLastResortButItsOwn` failed before. `TestASearchThatRunsOutOfTimeGivesWhatItHasFound` shows the limit's part.

**Cost.** More pairs take longer to try. For named clients the 200 million gas are divided among the followed chain's endpoints, down to 20 million each. For unnamed ones they are not, or the shares would not fit,
so a liar on the paying chain can spend that much with each of them. The account has a reserve against that: see [C22](bug-C22-a-modest-account.md).
