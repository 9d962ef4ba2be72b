# J15. With the indexer off, a node that was behind found no packet

The `catching up` gate was in the index, so without one the archive answered a search with nothing. The archive's two searches now have the gate themselves. A search for one packet that the archive has in a transaction
is still answered, since that is final. The test is `TestANodeWithNoIndexRefusesASearchForAPacketWhileItIsCatchingUp`.
