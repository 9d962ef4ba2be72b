# G8. Adoption stalled if remote signers had an old sign-state file

Adoption was told by an empty sign state, but CometBFT leaves the file when a key moves to a remote signer. It is now told by the lack of any file that a guard writes: the backup, or `signing_lock.json` in either folder, which it [writes at its first start](bug-G19-false-adoption.md).
`TestValidatorsThatOnceSignedLocallyAdoptTheGuardWithRemoteSigners` shows it. It costs nothing.
