# C55. A message that kept failing showed no risk

Found by the internal test of connectors, January 2027 (connectors/5).

A packet whose event was missing, or whose acknowledgement was refused, stayed stranded while `/status` showed nothing.

**Cause.** A failed message is put off. The passes in between had no error, and each was taken for a success.

**Fix.** Such a pass now ends in `ErrPutOff`, which counts neither way. The risk stays until the message is no longer owed. Anyone who can send a packet that always fails can therefore keep `refused` showing.

**Test.** `TestARefusedPacketIsARiskUntilItIsCarried`.
