# M18. One proposal crashed every node of ours

**Found by** the internal test of inputs, January 2027 (inputs/1).

**How it showed.** A proposer added 14 MB of junk to its block, with a `ModeInfo` nested 1.4 million times. Every standard and fast node ended with a stack overflow. An unmodified node lived.

**Cause.** The pool's skimmer called the generated `AuthInfo.Unmarshal`, which has no limit on depth. The SDK's decoder checks the depth first. `gasOf` in the wiring had the same flaw.

**Fix.** Nothing is skimmed if it has over 1 MiB, or an `AuthInfo` of over 4 KiB. `gasOf` reads only the fee.

Every `Unmarshal` in the library was then listed. `ModeInfo` is the only recursive type that we found in them, but it has a second edge. `GetSignaturesV2` copies a multisig's signature at each level, and the decoder allows 5,000 levels. Five places of ours called it on transactions that the SDK would fail sooner, such as for having no gas. They now go by `cosmos.SignaturesOf` or `CheckNesting`, which stop at 16 levels. No key can be that deep, since the SDK unpacks ten.

**Tests.** `TestNoJunkIsReadThatTheSDKWouldRefuseUnread`, which overflowed the stack before. `TestOnlyTheFeeIsReadForATransactionsGas`, `TestADeeplyNestedSignatureIsNotRead`.

**Cost.** Such large transactions take the SDK's decoder.

A `SimulateRequest` with the old `Tx` field is decoded without a limit by the SDK too, so our copies of that step were left alone. The servers' limits on size bound both.
