# T19. A node whose databases are links does not mend itself

**Open, and made safe.** Healing passes over a database that is a symbolic link, since a rename would undo what the operator has arranged. It used to set the others aside all the same. By reading, old blocks then stayed beside each new state, and the node found that damaged for ever.

Now such a node condemns nothing. If it is damaged it ends with an error that names the link, and if it is left behind it says so and waits for a peer with its next block. A link in the place of `data/` itself, and `db_dir`, are no obstacle.
The journals of a linked database are still not checked, and a linked index or archive that is damaged is not dropped.

**Tests.** `TestNothingIsSetAsideUnlessAllOfItCanBe`. `TestADatabaseThatIsALinkIsMendedLikeAnyOther` is expected to fail.
