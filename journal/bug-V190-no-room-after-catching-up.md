# V190. A node that has just caught up says `no room` under a light load (fixed)

**How it showed.** [The check of promises](internal-review-30.md) saw it twice, in the tenth of a second in which a wiped standard node became ready.

**Cause.** A node that is behind keeps what its peers push, unread. The door took that for a queue, though the blocks that the node was catching up with had run nearly all of it. It also counted each such transaction twice, as asked for and as unread.
Those blocks then seemed to leave a long queue behind, one after another, so the door allowed only 1,000 transactions to wait. The pool needs a moment after it is ready to find that it has seen them all, and clients that came in that moment were refused.

**Reproduced** with two validators, 200 transactions a second, and a node that block-synced for 12 s while twenty clients asked it every 10 ms. It said `no room` to them as it became ready, and with the fix took them all.
A first try had one client, and showed nothing: the door lets one transaction in to time the queue.

**Fix.** What peers hold counts only from 3 s after the node was last behind, and once. To ask the pool about each transaction would be exact, but it knows nothing of the blocks before a state sync.

**Test.** `TestWhatGatheredWhileTheNodeWasBehindIsNoBacklog`, in `node/internal/mempool/pool`.
