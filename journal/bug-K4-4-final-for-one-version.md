# K4-4. A code was final only for one version

**Found by** [an internal review](internal-review-20-txpath.md#the-limits), by reading.

**How it showed.** In a test, a payment with a message of a type that the node did not know got code 2. An upgrade that adds the type could then run those bytes.

**Cause.** A failure to decode, or of `ValidateBasic`, was taken to hold for ever. No state shows that.

**Fix.** Such bytes get a code only if they lack even a transaction's envelope, have expired, or claim a used sequence. Otherwise a broadcast gets the error `has not kept the transaction`, with the application's code and words, and a lookup says `may still take effect`.

**Test.** `TestBytesThatTheNextVersionMayRunGetNoCode` fails without it.

**Cost.** A wallet sees an error where it saw a code, as it already did for a fee that is too low.
