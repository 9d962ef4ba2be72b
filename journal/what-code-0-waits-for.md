# What code 0 waits for: a receipt, or the block

**Custody and receipts were [deleted after 0.3.0](code-0-means-committed.md).** 7b375c02 has them.

**The problem.** Code 0 must survive the loss of the node that gave it. There are two ways to have that, and both are built, as values of `broadcast-waits-for`.

- **A, `"block"`:** answer only once a block has run the transaction, as fast nodes did already. It needs no peer's word, no disk and no protocol.
- **B, `"receipt"`:** answer once the bytes are synced here and at a configured peer. [The other entry](one-front-end.md) describes it.

The reviews before this leaned to A, as the simpler. The doubt was slow blocks: most Cosmos chains make one every 6 s, and some clients wait for each answer.

## The runs

```
node lab/interop/pace.js lab/interop/scenarios/pace.toml OUT     # CHANGEOVER_BIN names another build's folder
LARKSPURD_CHANGEOVER_BROADCAST_WAITS_FOR=block node ...          # for A
```

Three standard validators make a block every 6 s. For 84 s, three kinds of stock client use the chain:

- *Serial:* one wallet sends each payment as soon as the last has code 0, up to 300.
- *CosmJS:* four wallets call `sendTokens`, one payment after another, with its own polling.
- *Hermes 1.11* alone relays three packets a second. The time is from a packet's block to its acknowledgement's. One that has none 36 s after the last was sent counts with its wait so far.

A and B are the build of a2daa694. In each round the three builds ran side by side on the same four cores, which were all busy, and in the later rounds also shared with a linter and compilers. So compare within a round.
`flush_throttle_timeout` was Larkspur's 4 ms.

| Round | Build | Serial: payments | median, worst | CosmJS: payments | median, worst | Hermes, out and in: median | Unfinished |
|---|---|---|---|---|---|---|---|
| 1 | f060093 | 300 | 18 ms, 0.7 s | 55 | 6.2 s, 7.0 s | 43 s, 40 s | 95 of 260 |
| 1 | B | 300 | 32 ms, 0.9 s | 55 | 6.2 s, 7.1 s | 43 s, 40 s | 90 of 261 |
| 1 | A | 14 | 6.0 s, 6.5 s | 55 | 6.2 s, 8.6 s | 78 s, 71 s | 222 of 248 |
| 2 | f060093 | 300 | 24 ms, 1.4 s | 56 | 6.4 s, 7.4 s | 52 s, 50 s | 143 of 262 |
| 2 | B | 300 | 50 ms, 1.9 s | 53 | 6.3 s, 8.4 s | 52 s, 46 s | 121 of 264 |
| 2 | A | 14 | 5.9 s, 6.9 s | 55 | 6.1 s, 9.8 s | 78 s, 73 s | 229 of 251 |
| 3 | f060093 | 300 | 32 ms, 1.2 s | 52 | 6.4 s, 9.6 s | 67 s, 51 s | 147 of 257 |
| 3 | B | 300 | 52 ms, 1.7 s | 51 | 6.4 s, 10.1 s | 59 s, 49 s | 133 of 258 |
| 3 | A | 14 | 6.0 s, 7.8 s | 50 | 6.2 s, 10.8 s | 75 s, 72 s | 234 of 256 |

**B is the default** of a standard node. Fast nodes keep A, and can be set to B.

- CosmJS cannot tell them apart, since it waits for the block anyway.
- Under A the serial client gets one payment a block, and Hermes all but stops. It has one thread for each chain, for broadcasts and queries alike, and each broadcast holds that for a block.
- Under B Hermes is as quick as before. It was overloaded on every build, largely by its own clearings, so these runs show its capacity, and not its best time.
- **Under B the serial client is slower than before,** by 14 to 26 ms for each payment on these busy cores. That is a round trip and two syncs side by side, and no design that keeps the promise can avoid them. Between sites it will be the round trip to the nearest configured peer, or to whichever last answered.

## CometBFT's own flush timer

Those runs hid a cost. CometBFT keeps a message in a buffer for `flush_throttle_timeout`, and its default, which an adopter's home has, is 100 ms. A request and its receipt each paid that.
The node now rings that timer itself after either (aff1877c). One more round, with that default and a tenth of the packets, so that Hermes is not overloaded:

| Build | Serial: median, 90th percentile | CosmJS: payments, median | Hermes, out and in: median |
|---|---|---|---|
| f060093 | 8 ms, 22 ms | 55, 6.1 s | 12.6 s, 12.5 s |
| B, before | 183 ms, 254 ms | 55, 6.3 s | 12.8 s, 13.5 s |
| B, with the flush | 10 ms, 26 ms | 52, 6.4 s | 12.6 s, 13.9 s |

That is one run of each, with under 30 packets. To lower the default instead would have changed every connection, and left existing homes as they were.

A first round was lost to an error in the script, and has no figures.
