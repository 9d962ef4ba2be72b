# Heartbeats from a remote signer

Most of a hub's validators keep their key in tmkms or horcrux. CometBFT 0.38 can ask such a signer for a vote or a
proposal and nothing else, so those validators could never be ready, and the gate would never open.

| Option | Why not, or why |
|---|---|
| The operator's account on the hub names a delegate | Needs a proof from the hub, a transaction from a key that is often cold, and serves no other source. It shows nothing of the signer. |
| Sign under another chain id | Safe, but a signer must be set up for each id. It shows that the wrong one works. |
| A vote at a past height | Two votes at one position are evidence, and the hub punishes from the consumer's launch on. |
| A proposal at height 1 | Works once, and not for a key that has ever signed. |
| Every heartbeat a proposal | A key that is voting could answer a roll call only between two heights. |
| **A proposal that names a delegate, at the last decided height, in round 2³¹−2** | Chosen. |

Proposals are never evidence. That position follows all that the key can have signed at that height, and precedes all at
the next, so the high-water mark moves no further than the next prevote would move it. The delegation travels in the
heartbeat: no state, no extra message, no setting. The delegate is made at start-up and never written down.

Two things shaped it:

- tmkms answers a request below its mark by dropping the connection (read in its source). So the request goes through
  the signing guard, which knows the last position. If the key has moved on, the guard asks just before its first
  signature at the next height, and the heartbeat carries the last delegation meanwhile.
- A delegate that outlived its signer would claim a readiness that is false. So the delegation is renewed for every
  heartbeat, a failure stops them, and the chain takes none older than 1,000 blocks. That costs one signature in five seconds.

`make e2e` runs it over CometBFT's TCP signer socket, across a handoff, for a key that has never signed and for one that
is voting. With `TMKMS` set to a tmkms 0.15.0 binary (softsign) the same test passed, and tmkms logged no refusal.
**Not tried:** horcrux, which could not be obtained, and hardware that keeps its own mark. A Ledger's validator app is
said to hold the round in one byte, and would then refuse.

One cost remains. If a decided height were ever decided again, because every node that had its block lost it, this key
could not vote there. The same is true of any key that has prevoted at the next height.
