# M81. A second offence in a block could halt a chain on a module's validators

**Found by** reading, in the internal test of hubs, January 2027. The test below then showed it.

**How it showed.** A module that deletes an offender failed the block on that one's second offence.

**Cause.** Each offence was tried alone, on the state before any.

**Fix.** Each is tried after those that the block has shown that module already.

**Test.** `TestASecondOffenceInABlockDoesNotFailIt`.

**Cost.** The trials grow as the square of a block's offences, which `evidence.max_bytes` bounds.
