# B50. A validator with a remote signer depended on the temporary folder

**Found by** an internal review.

**How it showed.** With no temporary folder that it could write, `start` exited. If the folder was emptied under a running node, the validator stopped signing at its signer's next restart.

**Cause.** The socket between CometBFT and the relay was there, because a socket's path must be short and a home's may not be.

**Fix.** The socket is in a folder of its own under `data/`. A long path is reached through the folder's descriptor in `/proc`. A start removes those that a crash has left, once it holds the database's lock. If no socket can be made, the node signs without the relay, and logs that it can send no heartbeats.

**Weighed.** A port on the loopback, or an abstract socket, would let any local user pose as the signer. One fixed name would let a second `start` in the same home unlink the first one's socket.

**Cost.** `tar` warns of the socket in a running node's data.

**Tests.** `TestARemoteSignerNeedsNoTemporaryFolder` and `TestANodeThatCanHaveNoRelayStillSigns`.
