# Who may supply the hub's updates

## The problem

The provider handshake names no consumer. [The research on the protocol](research-protocol.md) reproduces two ways of putting a stranger's
validator into the swapped set: launch a second consumer on the same connection before the handshake ends, or open a
second channel and deliver first.

## Decisions

**Only the module opens the channel.** It marks its own context, which no transaction can. That ends the second attack.

**What to do with an update that arrives before the channel is proven.** The hub flushes its queue at the first epoch
after the handshake, which can be before any courier has proven the mapping.

| Option | Verdict |
|---|---|
| Acknowledge with an error | If the channel is honest, the hub drops the chain. |
| Fail the relayer's transaction | Safe, but a third party's relayer would retry and pay until a courier came. |
| Fold it in, and offer no set until the proof | Chosen. The hub sets the mapping once, so a channel proven ours was always ours. |

**A refusal and a record are two messages.** A proof that shows another consumer must change nothing, yet the state must
say what happened. So `MsgProveChannel` fails, and `MsgReportHijack` takes the same proof and records it.

**Recovery needs governance.** The hub's index from client to consumer now points at the attacker, who has a channel,
so the hub refuses any other on that client. Only launching a new consumer moves the index. The plan could have named an
owner and accepted any consumer of theirs, but then governance would not have approved the set's terms. One proposal
cancels and plans again.

We considered opening a fresh channel as soon as a hijack is reported, to save a step. An attacker could then finish its
handshake against the *new* consumer before the new plan passed, and have that reported as a hijack too.

## What remains

Anyone with one active hub validator can repeat the first attack, between our consumer's launch and the end of the
handshake. They cannot supply a set, but they can delay the changeover by one proposal each time. The window is shortest
if the consumer's spawn time is *after* the plan passes, with couriers already running. Only the hub can close it.
