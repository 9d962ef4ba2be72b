# B48. A `noise://` signer got no heartbeats (U22)

**Found by** an internal review, among [what was left](left-after-the-deletions.md).

**How it showed.** On SDK 0.55, a stock validator whose signer dialled by noise was never ready.

**Cause.** The relay could listen only by TCP and by a socket.

**Fix.** The daemon's relay listens with CometBFT's own noise listener, the node's key and the one allowed signer. Such a connection has no time limits of its own, so the relay now sets one for each exchange.

**Left open.** `changeover heartbeats` is built on CometBFT 0.38, which has no noise. It refuses that address, and the doctor says so of a daemon with no sender.

**Test.** `TestASignerThatDialsByNoiseSignsAndGrants`, on SDK 0.55. It uses CometBFT's own signer, and not tmkms.
