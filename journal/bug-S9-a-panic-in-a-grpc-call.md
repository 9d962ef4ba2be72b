# S9. A panic in our part of a gRPC call would have ended the node

**Found by** the design review of January 2027 (B8), by reading. No input is known that panics there.

**Cause.** BaseApp recovers only inside its own handler, and the gate, broadcasts and lookups are outside that.

**Fix.** The one wrapper of every method recovers, logs the stack, and answers `Internal`. It costs nothing.

**Test.** `TestAPanicEndsOnlyItsOwnCall` plants a panic, which ends the process without the fix.
