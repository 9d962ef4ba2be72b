# C74. Fifty packets that a node lacks stop Hermes

Found by the internal test of the fixes of links, 9 January 2027 (links3/6).

**Open.**

**How it shows.** 55 packets were in flight at a restart from an export. Hermes did not refund a later one.

**Cause.** In each round Hermes 1.11 takes the oldest uncleared sequences, up to its `clear_limit` of 50 (`schedule_recv_packet_and_timeout_msgs`). If the node lacks them all, the next round takes the same. By its source, it does so beside an unmodified node too.

**Why no answer helps.** Hermes cuts the list before it searches. That list is the state's commitments, and leaving some out would be a wrong answer. The packets cannot be served, since an export has only their hashes.
A fix would carry their events through an export, which has not been tried, and would not help with acknowledgements that have left the window.

**Meanwhile,** raise `clear_limit`, or list them in `excluded_sequences`.

**Test.** `TestHermesGetsPastManyPacketsThatTheNodeLacks` is marked. It makes Hermes's searches for old acknowledgements, and does not run Hermes.
