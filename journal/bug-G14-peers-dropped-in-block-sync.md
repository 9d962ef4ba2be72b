# G14. Block sync dropped its honest peers whenever blocks took time to execute

Within 50 blocks of the tip the proof of height was not renewed. Blocks above it waited where block sync could not see them, and after 15 s it dropped their senders for having sent nothing.
A peer that has such blocks waiting is now asked for a later proof, which lets them in. That costs at most two more blocks a second from listed peers, and two from others. The test is `TestBlockSyncKeepsItsPeersWhileItExecutesBlocks`.
