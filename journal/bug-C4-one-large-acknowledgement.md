# C4. One large acknowledgement stopped rescue on a whole connection

An interchain account got an acknowledgement too large for an RPC request. It filled each pass's bytes alone, and its refusal named no message, so nothing else was ever sent that way.

Every lane now has one turn before bytes are counted. A message that is too large by itself ([V1](bug-V1-backlog-larger-than-a-block.md)) is left to relayers for an hour, with its sender's others. A packet that the destination refuses as malformed, which names no message either, is found by halving and held back; no test shows that part.

`TestAnAcknowledgementTooLargeToSendDoesNotStopOtherChannels` shows it. `TestABusyLaneDoesNotStarveAQuietOne` had required that an oversized packet go alone, and now requires the other lane's turn. Such a message may cost a header each hour.
