# C21. The bound on events was for each route

[C13](bug-C13-events-fill-the-memory.md) allowed 96 MB for each end of each route. An endpoint can make up routes too, and a courier watches up to 64 for each link, so by arithmetic the bound was 12 GB a link.

All of a courier's routes now share one memory for each chain, of 96 MB and 60,000 events. `TestManyRoutesHoldNoMoreEventsThanOne` shows it. Great backlogs on several routes at once may have some events searched for twice.
