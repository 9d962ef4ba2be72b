# K16. Strangers overwhelm sentries that are short of cores

**Symptom.** Each scenario with strangers collapsed when its 56 processes shared four cores. Each run was stopped once that was plain, so none was audited. On eight cores the default volume passed, and the slowest payment waited 19 s.

| Volume | Turnstile | Blocks under attack | Payments |
|---|---|---|---|
| Full | None | Stalls of over 30 s | 2,368 saved of 15,191 |
| Full | By arrival | One every 3 s; 3 of 23 heights lost a round. No new node had started yet | 1,839 seen saved of 7,484; blocks held about a third of the load |
| Default | By address | One every 2 s; once the new nodes had started, 4 of 5 heights lost rounds, with up to 37 s between heights | 4,926 of 12,653; one waited 94 s |

The first two runs were stopped at different stages, so they do not measure what [the turnstile](faults-on-four-cores.md#strangers-at-full-volume) gains.

## Where the CPU went

With 24 strangers always ready to run, the kernel gave each busy thread a sixteenth of a core. So a sentry, which has two, cannot get over about 0.2, and each µs that it spends on a stranger is 16 for a vote to wait.

| Cores, at full volume | Before | Meters | And the kernel's filter |
|---|---|---|---|
| The strangers themselves | About 1.6 | 1.5 | 0.95 |
| Each sentry | 0.31, of four | 0.16, of eight | 0.18, of eight |
| Its part for reading peers | 38% | 5% | |
| For accepting and closing RPC connections | 7% | 11% | |

Each kind of work already had a bound, but as a part of the cores that the node *may* use: half for checks, one for heartbeats. Reading, decrypting and decoding had none but `recv_rate`, for each connection.

## The design

**One gauge says what is spare.** A goroutine sleeps 10 ms, yields, and sees whether it is over 2 ms late. The estimate rises by a tenth if not, and falls by a quarter for each 10 ms if so, down to 0.02 cores. Under one core, the node is *strained*.
This sees other processes and a container's limit, which the node's own CPU time would not. Nothing below applies without strain, so [an idle public node loses nothing](the-public-share.md).

| Under strain | Gets |
|---|---|
| A configured or private peer, or one that the node dialled | All that it asks |
| One that has brought a new, true vote within a minute | The same |
| Any other address | About a megabyte a second, and may save up 30 s of that. Failed checks of transactions count too. |
| Beyond that, or for a minute after a forged vote | Turns with all such addresses, after all else that is ready to run, within what is spare |
| An address that keeps dialling | One handshake in 15 s |
| A public client of a full RPC | Up to eight connections at the cost of other public clients, and none at a private one's |
| An address that has just been refused either | The kernel ignores its new connections for up to 5 s, by a socket filter. Only on Linux. |

The first three rows are for networks with peer exchange, where honest votes come from unlisted public addresses. To hold all of those back whenever the chain is busy would have passed these scenarios too, and stalled such a network.

## Each step

One run each, on four cores of a busy machine whose builds also ran there. The scenarios and the strangers are unchanged.

| Code | Volume | Result | Slowest: while syncing, at the switch, after the whole set is killed | Blocks under attack; 0.28 s before |
|---|---|---|---|---|
| Before | Default | **Collapsed,** and was stopped | 52 s before any new node was ready | 17 in 94 s |
| Gauge and meters, with a handshake each 4 s | Default | Passed | 7.5, 15.1, 28.4 s | 1.05 s |
| | Full | **Fell behind,** and was stopped at the switch | 84 s | 2.6 s |
| And the next four changes (7ce796e1) | Full | **Failed 4.3:** twice no payment was saved for 10 s | 9.8, 18.2, 51.7 s | 1.15 s |
| And the kernel's filter (2e14ea0a) | Full | Passed; 2 rounds lost in 296 heights | 7.4, 10.3, 23.8 s | 0.85 s |
| The same, on a quieter machine | Default | Passed; 1 round lost in 433 heights | 4.5, 3.3, 12.3 s | 0.38 s |

These four were not measured apart:

1. Costs were reckoned on a whole core, and so were sixteen times too low. A turn is now also followed by four times its own wait for a core.
2. Handshakes went from one in 4 s to one in 15.
3. **Strangers displaced the wallets' connections.** On a slow node the gateway has the most, and seems to stall. The pool and the turnstile also searched every connection, by maps, at each step.
4. All waiting broadcasts were woken four times a second. In a trace that was half of all the time that goroutines waited for a core. With 400 waiting it is now once in 2 s, and at each block.

## Rejected without a run

- **Dropping forgers.** It would spare the strangers' own work, too. But they come back, and attacks that need a lasting connection would no longer be tested.
- **Delaying handshakes or accepts.** Honest callers would wait in the same backlog, and CometBFT's listener has few places.
- **Keeping refused connections open, unread.** It would quiet these strangers, which only replace what is closed, and no real one.

## What is left

- At full volume, blocks are still three times as far apart as before the attack, where the aim is 1.5. Even empty ones take 1.3 s, since every process waits for cores.
- The audit needs each attack to reach a node, and strained nodes now read less of them. In the last run the rarest came 9 times.
- Allowances add up. Forty addresses that forge no vote can take most of a core, and one that relays true votes first is bounded only by `recv_rate`, as all were before.
- The lab's honest peers all have private addresses, so only unit tests show that an honest public one is not held back.
- A write is charged whatever its size, so `send_rate` alone bounds the blocks that a stranger asks for.

**Test.** `TestSentriesOnFewCoresPassOnVotesAndPaymentsAmongStrangers`, in `lab/e2e` under the tag `slow`, runs both scenarios on four cores. The runs above are of its commands.

## Later, January 2027

**Allowances no longer add up.** All addresses draw on a common one too, of a tenth of a core. `TestAllowancesDoNotAddUpOverManyAddresses` failed before.
The cost is that, under strain and in a flood, an honest public peer that brings no votes takes turns with the flood's addresses. The scenarios were not run again.

**The filter and Multipath TCP.** Go listens by that where the kernel has it, and by reading such a socket takes no filter. The node now turns it off before it listens, through `GODEBUG`, which also reaches CometBFT's listeners.
`TestListenersTakeAFilterWhereTheKernelHasMultipathTCP` checks Go's choice. The test machine's kernel has it off, so the failure itself was never seen.

**Still open.** A stranger that is first with a true vote is not held back for a minute. Holding it back would hold back the only path to the validators that a node on peer exchange has, and `TestAPeerThatBringsVotesIsNeverHeldBackUnlessItsAddressForges` forbids that.
The meter sees encrypted frames, so it cannot tell that peer's votes from its flood. `TestOneTrueVoteBuysAStrangerNoFlood` is marked. Metering by channel is left to try.
