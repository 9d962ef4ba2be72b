# Admission, gossip and settling, for less

**The problem.** At f060093 the pool took 100 µs of a payment on a saturated fast node, gossip 19 and broadcasts 23. The targets were 15, 10 and 5.
The floor is a hash, a parse and some ten lookups, about 3 µs, and 319 bytes in and out, which is a third of a write of CometBFT's encrypted connection each way.

All figures are from four cores of a crowded machine. Where there are two, they are two runs.

| In one process, signatures known | Before (fac173e4) | After (9caba9d3) | By what |
|---|---|---|---|
| Eight pools, all peers, 4,000 a second: CPU of each, µs a payment | 92, 119 | 31, 34 | The typed check, and the next two rows. They were not measured apart. |
| Bytes that each receives | 565, 557 | 285, 286 | A push names its other receivers, which do not offer it to each other |
| Messages | 0.25, 0.26 | 0.16, 0.16 | 10 ms between two to a peer |
| What consensus waits for after a block, µs a payment | 2.0, 2.3 | 0.06, 0.04 | Settling is left to another goroutine, where it takes 1.2 to 2.8 |
| A proposal from 20,000, ms | 5.3, 5.3 | 1.8, 1.8 | Marks on entries and lanes, in place of three maps |

These are `BenchmarkAdmissionAndGossip`, `BenchmarkSettlingABlock` and `BenchmarkProposingFromABacklog`. With 1.25 ms between messages the first row was 50 and 60 µs, so pacing alone is worth about 20.
A longer pause would save more, but the trip to the next proposer is part of every wait.

**On real nodes** (two fast validators sharing the cores, 0.1 GB, batches of 100, 8,091 a second at 216 µs) the profile gave the front end, the pool and settling about 22 µs,
besides the typed check's 10 and the signature. That misses the 20 of the first and third targets together. Four of them were the front end's scan of its custody, which now rests in proportion to that; the gain was not measured.
The connections took 7, blocks included, with one peer. With a request for each payment, on a busier machine, the 22 were about 45, and `net/http` took 30 more.

## Choices

- **Whom to push to.** It was six peers, who changed each second, and all were offered it too. But a direct peer would fetch it from the same node, so to push to all takes no more bytes, and saves a round trip.
- **A push that misses a peer.** To offer it after a delay would bring every offer back under overload. To ask by account and sequence would let a stranger have the pool sent again and again.
  So a node with a gap sets one flag, and gets each offer that it was spared once. By its design that takes two round trips and 90 ms.
- **A silent peer** held up what it had been asked for by 3 s. Its requests were to expire after one, but in the goroutine that writes to it, which blocks. Now the peer that could take over looks at the time.
- **The default node is bound by the application's lock.** A check held it for about 200 µs in the ante handler, 60 decoding, and 26 decoding the account three more times. The last two have left it.
  The recheck of all that waits now has a twentieth of the time. Two standard validators on four shared cores then made 1,303 a second at 944 µs, with the other changes of that day. One on four cores of its own was not measured.

## Wrong guesses

- That hashing a transaction eight times mattered. It is now hashed once on arrival and twice in its block, besides the cache of signatures. What shows in the profile is cache misses, in four tables of recent hashes. One table would be the next step.
- That a typed payment needs no trace in the state that checks run on. The account's next may leave out its key, or be doubted for the sum of the fees. The ante handler is now shown the earlier ones in just those cases.
- Moving the test for padding behind the typed parse let a trusted peer's padded copy through. An old test caught it.
