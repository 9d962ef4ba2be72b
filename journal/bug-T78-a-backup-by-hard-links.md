# T78. The chunked store overwrites a backup by hard links

Found by the internal test of incidents, January 2027 (incidents/3).

**How it shows.** A backup by `cp -al` is damaged once the node has run again.

**Cause.** The store reuses room within its files, and does not look at their number of links.

**Open.** No fix has been tried yet. `TestABackupByHardLinksStaysAsItWas` is marked.
