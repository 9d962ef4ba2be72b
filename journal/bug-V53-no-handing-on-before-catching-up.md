# V53. A holder that had not caught up handed nothing on

Found by the internal test of transactions, January 2027 (transactions/11).

**How it showed.** Two nodes gave code 0 in a stall, crashed, and came back. They were then stopped beside a configured peer that stayed. They exited in 0.1 s, and the payment was never committed.

**Cause.** Handing on, and the search for a second holder, both waited until the node had caught up, so as to spare peers a stale log. In a stall it never does. A node that was fetching a state had no front end at all.

**Fix.** A stop hands on in every stage, and the search begins after 5 s whatever the stage. A node that is stopped before CometBFT runs opens its log, dials its peers as a joiner does, and hands on from there. See [the design](one-state-machine-for-custody.md).

**Test.** `TestNoCodeZeroIsLostInASeededModel` loses payments with the condition put back. `TestCodeZeroIsHandedOnInEveryStage` runs both stages on real nodes.

**Cost.** Peers are sent transactions that ran long ago, which they drop at their next round. A node that is stopped just after its start, owes something and has no peer, waits until it is 8 s old.

**What failed.** The first fix waited for the start to heed the stop, which the wait for a remote signer never does. That was found by an internal test of these fixes, 9 January 2027 (custody2/6). After 2 s the node now hands on beside such a step. It still exits with 1 afterwards.
