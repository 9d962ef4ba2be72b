# U8. Any fault gave a stall a window of its own in 4.3

**How it showed.** A pause of one second on a retired node, nine seconds into a stall, let two stalls of 50 s pass.

**Cause.** Neither the node's power nor the order of events was looked at.

**Fix.** The fault must hold a validator of one of the next two blocks, or its sentry, and begin at most two blocks and 2 s into the stretch.

**Test.** `TestAFaultOnARetiredNodeOpensNoWindowOfItsOwn`.

**Cost.** None.
