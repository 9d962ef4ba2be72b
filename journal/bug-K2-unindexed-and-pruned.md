# K2. A block that was never indexed was lost once its state was pruned

Its packets were found only by a search of the state. When that search ends at the oldest state, the courier now reads the blocks' results backwards from there, up to 200 for each search and for a second at most. One such sweep serves all that is missing on a route,
and begins again after standing still for ten minutes. `TestPacketsOfABlockThatWasNeverIndexedAreSettledOnceItsStateIsPruned` shows it.

One missing packet is searched for every 10 s, so the sweep covers at most 20 blocks a second. Once no endpoint has the block's results nothing can find the packet, since state holds only its hash.
