# C14. Packets behind an unwritten acknowledgement were never refunded

Refunds and the closing waited for every acknowledgement, though a closed channel can write none. One that is absent from a closed end's state is no longer waited for. Its absence is proven against the same header as the message that closes our end, so an endpoint cannot have a channel closed over one that exists.
`TestPacketsBehindAnUnwrittenAcknowledgementAreRefundedWhenTheirOrderedChannelCloses` and `TestAnEndpointThatDeniesAnAcknowledgementCannotHaveTheChannelClosedOverIt` show it. It costs one more proof for each such message.
