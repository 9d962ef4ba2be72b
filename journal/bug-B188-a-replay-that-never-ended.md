# B188. On CUBIC, joiners never reached the tip

**Found by** the first run of `lossy.toml` with [blocks sent by short ids](compact-blocks.md): 17 machines, 100 ms apart, on CUBIC, with one packet in a thousand lost.

**How it showed.** The old set kept up, and no payment waited over 3.8 s. All eight joiners had their checkpoint 114 s after the plan. Five minutes later none was ready, and most had begun again with a newer checkpoint.

**Cause.** Each changeset can be checked only after the last, so a joiner took them from one peer, as one answer. That connection carried 0.3 to 0.7 MB/s most of the time, which is about what the chain wrote. Chunks never had that limit, since they come from all peers at once.

**Fix.** Once a joiner has waited 2 s in all between changesets, it asks its configured peers in turn for runs of four, twelve runs at a time, and applies them in order. A peer whose run fails is left out for that round. If that is the peer whose turn it is, the node goes back to one answer.

| Option | Verdict |
|---|---|
| Always fetch abreast | No. On a fast link one answer is enough, and takes one of a server's 64 places, not several. |
| Take runs from strangers too | No. What they send would hold memory before it could be checked. A joiner with no configured peer is as slow as before. |
| Compress changesets | Not tried. It would change the protocol, and gain a fixed factor. |

**Cost.** On a slow link, a joiner holds up to 48 changesets that it has not applied, of which at most 12 are over 1 MB. The protocol is unchanged.

**Test.** `TestChangesetsComeOverSeveralConnectionsIfOneIsSlow` fails without the fix. [The runs](two-cores-again.md) have the figures after it.
