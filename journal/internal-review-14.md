# The fourteenth internal review: breaking the fixes

## Joining

**Attacked.** The verification that took the place of CometBFT's light client, line by line against that client. By reading: `admit`, the archive's use of RPC servers, the fetched genesis file, the consensus parameters, inventories and changesets.

**Broke, and was mended.**

- Validators who had left could fork a joiner although an honest server was running, in ways that CometBFT's client refuses: see [J1](bug-J1-a-false-chain.md).
- A search for a handoff that was cut short began again from nothing, and a server that was named twice with another between counted twice.
- A server's answer to a search could take a hundred times its size in memory: [J22](bug-J22-countless-empty-results.md).
- The servers' denial of a packet counted while the peer that had given the blocks was away: [J16](bug-J16-behind-stock-peers.md).

**Held,** by reading. Every step upwards is CometBFT's `light.Verify`, with its trusting period and its third of the power. A server's word for the time can only make trust expire sooner.
The walk downwards ends at a block that a trusted hash names. The three blocks that a state is read from are linked by their hashes.

**Left.** CometBFT's client needs a second server to agree, and ours does not if all others are down: that is the price of [J3](bug-J3-a-server-that-is-down.md). It sends no evidence of a fork.
Before the last check, a fork by validators who have left can still cost a download. A peer can give a send a false transaction up to one stretch above the lowest header, and not only below it.

**The changed tests** are as strict as before. That of J17 now allows no listed peer at all. That of J13 checks that the send is found, where it was refused. The two of a joiner with no archive
only close a new way of getting one. J12's has a shorter turn, and the same limits. The other given tests assert what they did.
