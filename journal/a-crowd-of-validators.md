# A crowd of validators

**The problem.** `crowd.toml` puts 260 validators on 32 cores, so each has an eighth of one. Among only 36, a validator took 0.16 cores and 580 MB, and a vote cost it about 570 µs.

**The floor.** A block of 180 validators has 360 votes. One takes 47 µs to verify, and 26 in a batch.

Votes and pulses now travel in bundles, each signature is verified once, and write buffers and the room for garbage follow the load.
