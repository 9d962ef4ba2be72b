# Attacking our own nodes

**Problem.** Every rehearsal had been of a closed network: each peer was listed, and honest or told to lie in one known way. A review then found eight
ways in which one anonymous peer could stop a chain. Tests of each cure would show only that cure. We wanted a rehearsal in which strangers try everything at once.

## The strangers

| Choice | Why | Against it |
|---|---|---|
| A process for each stranger | `kill`, `pause` and `partition` work on them with no new code | 55 MB of private memory each. One process for all was not built. |
| Our own framing of CometBFT's packets | It can leave a message unfinished, and a ping after a message proves that the node read it | A hundred lines |
| Messages spelled field by field | An attack must outlive the format that it abused. Two formats changed while this was written. | |
| One lasting connection, and brief ones for what gets a stranger dropped | On one connection, the first cure that hangs up would end every other attack. A connection for each would be 500 peers a node. | A stranger must learn which is which, by blaming the attack that it began last |

Against the nodes as they were, 24 strangers making every attack stopped the chain within one block, and it made none in the 69 s that we watched. One attack at a time, on
four validators behind a sentry each:

| Attack | Strangers | What happened |
|---|---|---|
| `empty-offers` | 24 | 4 blocks in about 40 s, and a payment waited 22.7 s |
| `invented-keys`, and every validator killed for 3 s | 3 | No block in the 46 s that were left |
| `false-height` | 6 | No block in the 41 s that were left |
| `parked-heartbeats` | 1 | **Nothing: the chain changed hands.** The review's own program, which asks for news twice as often, had kept the gate shut. Ours now asks as often at full volume, and has not been tried again. |

The others were not tried alone.

## What they found that the review had not

With all eight cured, the chain still stopped. Each row was found from a profile or a dump of goroutines of a sentry, and each hid the next.

| Found | Cure |
|---|---|
| Unfinished requests take every RPC connection, and idle websockets every subscription | Package `fair`: when full, the node hangs up on the address that has most stuck, or most in all |
| On a `standard` node, listed peers' votes waited behind their transactions, which waited for strangers' at the application's lock. In seven dumps of eight, three to six peers' readers were stuck there. | An inbox for each peer. Strangers have one place in the line, and their failures a quarter of its time. |
| Batches of 100 blocks took 77% of a sentry's time and 1.8 GB; 6 to 7 GB on a `fast` node. A slower chain has larger blocks, so it fed itself. | A batch is answered call by call, no faster than it is read |
| Two strangers' forgeries took 0.47 of a core in the fast mempool, since each had a penalty of its own | They serve their penalties one after another: a tenth of a core for any number |
| 400 held searches looked again every 50 ms: 11% | They look when there is a new block |
| CometBFT encodes each event afresh for each subscriber, and logs the whole of one that it cannot send: 45% and 14% of a sentry | The public's events are encoded within its budget, and its websockets are not logged. Pacing their bytes was tried first (9f62525), and left 41%: an event is encoded before it is sent. |

## Wrong guesses

- **That fairness would be enough.** The first RPC gave each address an equal turn on every core, and let a call outlast its turn after 250 ms. So long calls ran without
  bound. With half of the cores and no such leak, a node was safe on a machine of its own, and eight on one 8-core machine still crawled. Now public addresses have a tenth
  of a core between them. That is little for a node that exists to serve the public, so it is a setting, and private addresses are exempt.
- **That whoever has most idle connections is the attacker.** It was the honest gateway, whose connections were closed under it: 23 errors in 1,038 payments by wallets that never resend. Connections
  that are stuck in a request now go first.
- **That the p2p channels would cost most.** Reading all strangers' messages took 3 to 12% of a sentry. The RPC took the rest.

## The attack was made lighter, too

The first version asked more than a core of each of eight nodes. On one machine that measures the machine. So, after runs had failed:

- Floods go to one node at a time for every four cores of its machine. Claims, offers and forgeries that are cheap to send still go to all.
- More than eight strangers send the volume of eight, and one stranger, not two, keeps a mempool's queue full, with 500 forgeries a second and not 800.
- Behind a fault's proxy, a stranger holds a twentieth of the connections. The rehearsal itself had run out of descriptors.

An internal review ruled that this is not as strict as the test that had failed, and it is not: a pass at the default volume does not show that the first is survived.
So the first is kept, as `full_volume = true` in `strangers-full-volume.toml`, and is one of the fault tests.

## Where it stands

One run each, all 56 processes on one machine. The aim is that blocks under attack are within 1.5 times as far apart as before it.

| Machine | Nodes | Volume | Median between blocks: before, under attack | Verdict |
|---|---|---|---|---|
| 8 cores, alone | `standard` | Default | 1.13 s, 1.17 s | Passed |
| | `fast` | Default | 1.15 s, 1.36 s | Passed |
| | `mixed` | Default | | **It saturated the machine.** A payment had waited 37 s, and the run was not seen to its end. |
| | `fast` | Full | | **Collapsed** |
| 32 cores, shared with other work | `fast` | Default | 1.22 s, 1.37 s | Passed; the slowest payment waited 11 s |
| | `mixed` | Default | 1.12 s, 1.20 s | Passed; 26 s |
| | `mixed` | Full | 1.12 s, 1.47 s | Passed; 26 s |
| | `standard` | Full | 1.22 s, 1.27 s | Passed; 18 s from the switch on |
| 8 of those 32, while the rest were overloaded | `fast` | Default | | **Failed twice**, with waits of 82 s and 95 s. The first was before events had a budget. In the second, the run got only 4.2 cores when we looked. |

A sentry under attack takes 0.4 to 0.7 of a core, where a validator behind it takes 0.17. The aim was 0.25, and **it is missed.** Its profile is now flat: the
largest parts are answering on the swarm's port, 13%, and events, 9%. A stranger takes about 0.05. Random seeds that draw an attack and blocks of 200 to 500 ms saturate four cores.

## Sentries that are not ours, and seeds

With stock CometBFT as the old set's sentries, the chain at first made no block at all: the signing guard waited for a roll call that could not pass them ([the cure](signed-roll-call.md)).
Then new nodes joined from a stock snapshot, and were never ready: no peer that they could reach had the archive. **That is not mended.** One public node must run our
start command, and the log now says so. With one, the chain changed hands.

With peer exchange on, a `fast` node had 17 channels, and CometBFT refuses a peer with more than 16. No node could connect. One channel has since gone, and a test counts them.
`seeds.toml` passes: sentries with no listed peer but their validator found each other, and a quorum was ready 4.3 s after the plan.
