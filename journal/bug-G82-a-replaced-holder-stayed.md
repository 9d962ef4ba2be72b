# G82. A holder that its standby had replaced vouched for an old snapshot

Found by the second internal test of the fixes to signing, 9 January (signing3/3).

**How it showed.** A site with 45% was cut off, and a standby elsewhere took over one of its keys, on the same remote signer. A payment was committed. The validator with 55% then booted from a snapshot of 305 s before, and met only that site. They committed second blocks 17 to 20.

**Cause.** A third of the power that has stayed at a height shows that the chain has gone no further. But it was the node that had stayed, and not its key. [G74](bug-G74-a-replaced-holders-pulses.md) had mended that for pulses alone.

**Fix.** With a remote signer, a node says `returned` in its calls unless the signer has just repeated the node's last signature. So it counts towards a quorum, and not towards that third.
It asks only while the block is late. A standby never asks, since a repeated vote could make a signer of its own pass for the holder's.

**Test.** The kind `replaced` of [the model](signing-model.md).

**Cost.** A validator whose signer is away, or repeats nothing, does not help to clear those that were long away or have lost their sign state.
