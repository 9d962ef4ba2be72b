# K4-14. A warrant of any age rotates a listed key

**Found by** the review of known bugs, January 2027, in [the entry on rotation](rotating-a-listed-key.md).

**How it shows.** Whoever has the payee's key, and any p2p key that ever had a warrant from the remote signer, moves the seat to another key.

**Cause.** A warrant does not expire, since no signer can give another in a stall. A rotation's consent is checked in the same way.

**Fix.** The module takes a rotation's warrant only if it is dated within a day of the block. The lease's holder renews its own every hour, just before a vote, and a retired node cannot.

**Cost.** One request to a remote signer an hour. A consent made with a remote signer must be sent within 23 hours. A retired p2p key can still consent for a day.

**Tests.** `TestAListedKeyIsNotRotatedByAWarrantOfLongAgo` was marked. `TestOnlyTheHolderRenewsAnOldWarrant` is of the node.
