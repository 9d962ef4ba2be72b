# G10. A set's only validator signed at once from an empty disk

With no listed peers, and one validator in the set on its disk, the guard took it that there was nobody to ask. That also fits a chain's founder which syncs from genesis. The shortcut is gone.
`TestTheOnlyGenesisValidatorListensBeforeItSignsOnAnEmptyDisk` shows it.

**Cost.** 5 s at each start of such a node, or 15 s if it has seeds and no peer. One that reaches nobody in that time still signs.
