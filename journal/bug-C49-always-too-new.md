# C49. A courier let a client expire when its host's blocks were slower than the clock drift

Found by the internal test of connectors, January 2027 (connectors/6).

With 18 s blocks and 15 s of drift, every update was refused as `from the future`, until the client expired. Hermes coped.

**Cause.** A simulation runs at the time of the host's last block. Each retry took a newer tip, so the host never caught up. The lab's clients have ten minutes of drift, which hid it.

**Fix.** Refreshes, proofs, rescues and fork reports aim at the newest header before the host's time plus the drift (`Client.WithinDrift`). A proof that needs a later one waits for the host, for up to two minutes. A handoff's header is a fixed target, and needed no change.

**Test.** `TestAHostWhoseLastBlockIsOlderThanTheDriftIsServed`, for a refresh and for a packet.

**Cost.** One more query of the host for each anchor. On a slow host, a search by time of about ten headers, and a rescue waits up to two blocks.
