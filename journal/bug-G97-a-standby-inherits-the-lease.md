# G97. A standby of 0.2.0 passed for the holder after the upgrade

**This fix has been [deleted](no-standby-with-a-local-key.md#what-is-left-of-g49).** A home of 0.2.0 inherits no lease, and needs `take-key` if its `node_key.json` is laid out anew.

**Found by** reading, as a lead of [an internal review](internal-review-27.md). The internal test of the core, 9 January (core8/1), showed it on processes, as a stall.

**How it showed.** 0.2.0 lets a standby vote in a stall. If the upgrade came before a block had given it the lease, it then had the same right as its holder. Cut apart in the stall of the upgrade, both would sign.

**Cause.** The fix of [G68](bug-G68-an-upgrade-in-containers.md) takes the lease under which a home of 0.2.0 last voted for that home's own.

**Fix.** Before such a vote, 0.2.0 writes to its lock file the holder's signature that it was shown, if that is at most two heights old. A home that lacked a signature under the same lease does not inherit it. The tenure keeps that height, as `lacked`.

**Test.** `TestAStandbyOfTheLastReleaseThatVotedInAStallIsNotTheHolder` failed before.

**Cost.** If the holder is gone and the chain needs the key, that standby needs the override after the upgrade, even on the holder's signer. So does a holder that was shown its standby's vote, if its `node_key.json` is laid out anew.

**Left,** under [G49](bug-G49-a-twin-in-step.md): a standby whose holder had been silent for three blocks when the stall began, or had yet to vote alone under its lease. Its files are those of the holder in G68, which must sign.
`TestAStandbyOfTheLastReleaseThatNotedNoVoteOfTheHoldersIsNotTheHolder` is marked.
That test still shows it if the holder is stopped three blocks before the upgrade's: both nodes say `no_lease`, and the chain stalls until one is stopped. [G99](bug-G99-a-stopped-nodes-claim.md) can follow.

The internal test of the core found the same on processes (core8/1). That of these fixes showed the first cost there: the standby on the holder's signer said `no_lease` for 70 s, until the override (fixes8/1). The changelog now says to stop standbys before the halt.
