# G7. New validators with remote signers had no warrant at L+1

A warrant was sought only once the key was in the set, and the receipt for L had just used that position. It is now sought outside the set too, and before any grant for heartbeats. A signer that refuses is asked again after a pause
that doubles, up to 1,000 heights. `TestAStallAtTheNewSetsFirstBlockEndsThoughSomeHaveRemoteSigners` shows it. The first heartbeat may come a block later.
