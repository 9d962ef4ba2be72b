# C25. One lying endpoint could have an innocent sender shunned for an hour

If one simulation said that a packet took too much gas, or one refusal that it was too large, a courier left all of its sender's packets on that route to relayers for an hour. It asked no second endpoint.

Such a message is now offered through each endpoint alone, and the first that takes it settles the matter. The sender is shunned for an hour only if all of them refuse it so. If some gave no such answer, or were passed over because they hang, it is shunned for a minute:
a packet that [really is too large](bug-C4-one-large-acknowledgement.md) must not spoil every batch while a spare endpoint is down.

`TestALyingEndpointCannotHaveASenderShunned` failed before. `TestASenderIsShunnedForLongOnlyIfEveryEndpointRefusesItsPacket` shows the two terms.

**Cost.** A packet that runs out of gas only in a block is paid for up to twice more for each endpoint, out of its sender's share. While an endpoint is down, a dear packet is tried again each minute.
