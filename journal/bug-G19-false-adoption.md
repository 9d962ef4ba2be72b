# G19. A restart let a remote signer on a new machine vote without its lock

A node with a remote signer, a consensus log and no file of the guard's is taken to be adopting the guard, and so to have lost nothing. But the guard wrote its files only when it signed. A node on a new machine, which was rightly
withholding, had a log by its second start. It then took its key's last signature for its own, and signed uncounted, though it was half of the power. Two such keys can fork a chain as in [G2](bug-G2-forgetting-forgotten.md).

A guard that is not adopting now writes `signing_lock.json` before consensus starts. `TestARemoteSignerThatLostItsMachineIsNotTakenForAnAdopterAtItsSecondStart` shows it.

**Cost.** Nodes that never sign have that file too. A remote signer that moves to a standby node in a stall [needs the override](bug-G18-no-warrant.md).
