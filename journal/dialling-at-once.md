# Two nodes that dial each other at once

**Problem.** A test network of two validators never made a block. One log was 8,000 lines of "duplicate ID", and the other
showed a new connection failing twenty times a second. Both nodes had dialled in the same millisecond. One of the two connections
failed, and CometBFT, which removes peers by id, struck the *other* from its list and left it open. It still answered pings and
questions about height, so neither CometBFT nor our own check for silence saw anything wrong. With many peers this would only have
cost a link, for good, and nobody would have noticed.

| Option | Against it |
|---|---|
| More jitter before the first dial | Makes it rarer, and every start slower |
| Only the lower id dials | A persistent peer need not be mutual, and CometBFT dials as well |
| Close a connection that is open but not on the list | Up to half a second without that peer |

The last was built (`node/dial/strays.go`). Its test removes a connection's twin from a real switch, and fails without it.
