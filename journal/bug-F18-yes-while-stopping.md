# F18. A standard node said yes after SIGTERM, and did not hand that on

**How it showed.** Found by an internal tester of the mempools, at 80a8359. A node with a full mempool was stopped while 80 requests waited for room. The next block let them in, they got code 0, and the node exited.
In each of six stops, 26 to 80 of those payments were in no block.

**Cause.** Closing the RPC refuses only new requests, and the node listed what it had to hand on once, as it began to stop. [V13's waiting list](bug-V13-full-mempools.md) made that gap seconds long.
Without the list it is still there, for a request that waits for its turn at the application, and for the rest of a batch.

**Fix.** The waiting list is gone. The node marks itself as leaving before it lists what it holds. From then on it looks at no client's transaction, and one that was being checked just then is told that it `may still take effect`.

**Test.** `TestNoYesIsGivenOnceTheNodeHasBegunToHandOn`, in `node`.

**Cost.** None.
