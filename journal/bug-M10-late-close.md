# M10. A provider channel could become impossible to close

**How it showed.** If the client was expired when the chain left, the channel stayed open after the client was recovered.

**Cause.** There was one attempt.

**Fix.** The module closes it whenever the client is active.

**Tests.** `TestAProviderChannelCanBeClosedOnceItsClientIsRecovered`.

**Cost.** A read in each block, on a chain that has left a provider.
