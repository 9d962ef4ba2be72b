# Hermes overlooks a channel

`hermes-alone` failed checks 3.2 and 3.8 at 63e4570. Packets 7 and 8 of a linked chain's ordered channel were never received; the other 276 were.
It had passed before our store, pool, index and gateway were rewritten, so we suspected those.

## Wrong guesses

Hermes had logged `no packet data was pulled` 19 times, which reads like a pruned or faulty index. It is noise. Hermes finds a packet in the
newest state, and then looks for its event no later than the height before. The same packets went out a moment later, and
none of the 19 names 7 or 8. Hermes had also crossed the handoff, 1,592 blocks behind, two seconds after it woke.

## The cause

On waking, Hermes gave a packet worker to four of the link's six channel ends, and none to this one. Only a worker clears packets.

- As it starts, Hermes asks each channel for **one** packet commitment (`supervisor/scan.rs`, `per_page: 1, total: 1`), and spawns a worker
  only if that packet is unreceived.
- Here the first was packet 3. Packets 3 to 6 had been received just before Hermes was stopped, and their acknowledgements not yet delivered.
  Those are the job of the other end's worker, which did it.
- Otherwise a worker is spawned by a new packet, and the load had ended.

Every answer that Hermes got was true, and the handoff plays no part. Our 100 ms blocks set the trap: a worker takes five commands a second
and each block is one, so acknowledgements were seconds late when Hermes was stopped.

Why it once passed we can only guess, since that record is gone. Commitments are ordered as text, so a packet 10 would have come first, and been
seen. New nodes took longer to be ready then, so the load ran longer, and may have sent one.

`rehearsal/relayer/hermes_test.go` shows it every time, on two of ibc-go's own test chains, with none of our node: one packet received and not
acknowledged, one more sent, and then Hermes starts. Without the fix the second is still waiting after two minutes. If the first was not
received, both arrive within seconds.

## Options

| Option | Verdict |
|---|---|
| A setting | There is none. The size of that page is fixed, and `clear_interval` and the REST call reach only workers that exist. |
| Restart Hermes, or send one more packet | A restart would hide a Hermes that needs one after a handoff. Another packet changes the load. |
| Our own relayer sweeps up | The scenario would no longer show that Hermes can do it. |
| `hermes clear packets` on every channel before `start` | The command would always be the one to cross the handoff, and never the daemon. |
| `hermes clear packets` wherever packets stand still for 20 s | Built (7de8cec), and passed three runs of three. But it was less strict than the test it replaced: a daemon that stuck on our nodes would have been rescued too. |
| The same, only on a channel that was in this trap as Hermes started, and only after the daemon has itself taken the link's client across any change of set | **Chosen.** It is what an operator does, with the same binary, key and endpoints. Anything else that stops the daemon still fails the run. |

The scenario and the audit are unchanged, and each use leaves a warning in the relayer's log. Each of those three runs met the trap, on the same channel.
