# K4-14. A warrant of any age rotates a listed key

**Found by** the review of known bugs, January 2027, in [the entry on rotation](rotating-a-listed-key.md).

**How it shows.** Whoever has the payee's key, and any p2p key that ever had a warrant from the remote signer, moves the seat to another key.

**Cause.** A warrant does not expire, since no signer can give another in a stall. A rotation's consent is checked in the same way.

**Open:** not yet tried. A rotation could require a recent warrant.

**The marked test** is `TestAListedKeyIsNotRotatedByAWarrantOfLongAgo`.
