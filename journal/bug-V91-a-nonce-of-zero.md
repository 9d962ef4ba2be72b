# V91. A node that fell behind said that a nonce was 0

Found by the internal test of other chains and their clients, 9 January 2027 (clients/3).

**How it showed.** Clients read a nonce of 3 while the node's only peer was paused. In one pause of two, some got `0x0`, with no error.

**Cause.** cosmos/evm takes any failure of `EnsureExists` for "no such account". Our gate began to say `catching up` between its two queries.

**Fix.** The example's `nonces.go` stands before that method. After a 0 it reads the account itself, and only `NotFound` counts as no account.

**Test.** `TestANonceIsZeroOnlyIfTheNodeSaysSo`.

**Cost.** One or two more queries for each 0.
