# Blocks come first

**The problem.** Go has no priorities. On [validators of two cores](the-harder-target.md#small-machines), the goroutine that executes blocks waited longer for a thread than it ran.
The work that no block waits for had five bounds, each of which knew only its own kind: two sets of turns in the RPC, tokens in the fast node, turns for a gRPC query after its first 100 ms, and a scrub that watched the process's CPU.
Short queries by gRPC or REST had none, and nor had reading chunks for joiners or scrubbing snapshots. The limits on [the public](the-public-share.md) do not apply to an operator's own relayers, explorer or proxy.

## The design

[Package `background`](../node/internal/background) has one set of turns for all of it, one fewer than the cores. Long work asks again every 5 ms, where it already looked whether its client had gone.
While a block is being built, checked, executed or committed, each turn is followed by a rest of three times its length. A turn that lasts 40 ms is waiting for a lock or a disk, and holds up nobody from then on. A scrub also waits for the block to end, for up to 100 ms.

The fast node's tokens, the gRPC queries' turns and the scrub's pacer are deleted. The RPC's turns stay, since they bound what is in memory. So does a validator's [yielding](joining-far-apart.md#yielding) of its upload, which protects a narrow link.

| Not chosen | Why |
|---|---|
| Threads at a lower priority in the kernel, with more of them than cores | A thread that the kernel has set aside still holds one of Go's, and the collector waits for it. On a shared machine, queries would also yield to every other program. |
| No background work at all during a block | A standard node executes for most of its time, on one core. A lone query would wait, with another core idle. With rests it never waits. |
| The gauge that holds back [strangers](bug-K16-strangers-on-few-cores.md) | It settles where a quarter of all wakings are late, and leaves as little as a fiftieth of a core. Relayers need more. |
| Holding back the checks of transactions too | They are the next block's work, so that only moves the wait. |

## What it gave

One validator on two cores takes 2,000 payments a second, while 200 clients page through its accounts by gRPC. The old and the new program ran at the same time on cores of their own, and swapped those for each pair. Compilers shared them all.

```
bench-payments --validators 1 --cores 2 --accounts 200000 --gb 0.1 --seed 5 --batch 1 --others 0.03 \
  --config consensus.timeout_commit=400ms --app grpc.enable=true --rate 2000 --payments 70000
flood ADDRESS 200 24s
```

| Steal | Payments before: median, slowest, s | Refused | After | Refused | Queries a second, before and after |
|---|---|---|---|---|---|
| 2% | 1.32, 7.3 | 0 | **0.19, 0.64** | 0 | 686, 420 |
| 17% | 4.49, 17.0 | 32,907 | **0.26, 1.33** | 0 | 487, 213 |
| 7% | 1.57, 10.9 | 29,571 | **0.20, 0.67** | 0 | 519, 268 |
| 6%, with no flood | 0.19, 0.47 | 0 | 0.19, 1.14 | 0 | |

**A flood gets about half of the answers that it got.** With 32 clients on one connection, payments were no slower before than after, so Go's own scheduler copes with that.
The last row's slowest is one pair on a crowded machine, with the same CPU for a payment. The gain for joiners' chunks and for scrubs was not measured by itself.

Simulations by gRPC and the SDK's services that only call the RPC take no turn, since they may hold a lock that a block needs. Each has a bound of its own.

## What went wrong

- **We expected relayers' queries to be the trouble.** In a rehearsal with a validator on two threads at 2,600 payments a second, they took 4% of it, and its slowest payment waited 0.96 s with no priority at all. Checkpoints took 10%.
- **The first version shared turns by address alone.** The flood and the wallets' reader of blocks had the same one, as they would behind a proxy. Each call by RPC then waited behind the whole flood, and payments were seen 10 s late. The RPC, ABCI queries, joiners and scrubs now each count as one client.

## The lab's wallets

The very slowest payment across a switch lost 0.5 to 0.9 s at a node that was stopping. The node had said `catching_up` two seconds before, and refused within a round trip.
But a busy wallet kept to its node, and read its answers in order, so it heard the refusal only after its earlier payments' block. Its next payments now go where the gateway prefers, as through a load balancer, and it heeds at once that a node has gone.
**That is a change of the instrument, and no gain of the nodes'.** Figures across the switch from before it are not comparable with those after.
