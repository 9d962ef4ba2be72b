# R7. The SDK's node status paired a height with the next block's app hash

**Found by** the internal test of answers, January 2027 (answers/8).

**How it showed.** With no fault, 1 to 3% of the answers of `/cosmos/base/node/v1beta1/status` had the next header's hash. A monitor would report a split.

**Cause.** The gate pins a query of the latest state to the vouched height. BaseApp gives a query at any height the newest header, with only the height changed. We mended the time, and nothing else.

**Fix.** Every query gets the time, app hash, next validators' hash and proposer of its own height, which are all the fields that BaseApp fills in. If the node no longer has that header, the last three are empty rather than another block's.
The latest few headers are kept in memory.

**Test.** `TestAQueryAtAHeightSeesThatBlocksHashes`, on both stores. It asks at a past height, which takes the same path with no race, and failed before the fix.

**Cost.** A query at an old height on the SDK's store now reads one header. At a named past height our answer differs from an unmodified node's, which has the newest block's hashes.
