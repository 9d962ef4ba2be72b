# R13. After adoption, a pruned node refuses searches that it used to answer

Found by the internal test of incidents, January 2027 (incidents/2). Searches of a whole `tx_index.db` fail with `cannot search blocks below`, once this node takes over a home that has pruned.
`KV.filed` cannot tell an empty pruned block from one that a crash left out, and `KV.fill` keeps only the span above the first such block.
Open: not yet tried. `TestAnEmptyPrunedBlockHidesNoneOfCometBFTsIndex` shows it.
