# J4. An anonymous client could leave any number of subscriptions behind

**The cause.** CometBFT may work on a call after its connection has ended and been unsubscribed. It then makes a context that nothing cancels. Waiting for the public's budget made that easy to arrange.

**The fix.** A public websocket is [now our own](bug-J14-idle-websocket.md), and unsubscribes after its last call has returned. On any other, `subscribe` looks whether the connection still runs once it has subscribed, and undoes that if not.

**The test** is `TestNoSubscriptionOutlivesItsConnection`. Since [F27](bug-F27-one-payment-a-block.md) no address gets CometBFT's websocket, so the check that was made for that has gone.
