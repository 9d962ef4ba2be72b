# B47. A stock validator that kept its key off the disk sent no heartbeat

**Found by** an internal review.

**How it showed.** A joiner whose key file was removed after the start was never counted. With a named pipe the sender hung, and the node outlived SIGTERM.

**Cause.** The sender opened the file a second time, once the node had state.

**Fix.** `start` reads the key before CometBFT does. It reads a pipe once, and gives CometBFT the text by a pipe of its own. `changeover heartbeats` reads the file as it starts, and refuses a pipe, whose one text is the node's.

**Weighed.** To serve the key over the relay's socket would make our code the signer, and the keeper of its sign state.

**Cost.** None.

**Tests.** `TestAKeyFileIsNeededOnlyAtTheStart` and `TestAKeyThatComesOnceByAPipeReachesCometBFTAndTheSender`.
