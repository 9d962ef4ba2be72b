# G12. One old validator could get L past the hold

Any vote that the ballot refused went on to consensus, such as a held precommit signed again with another time. That is now dropped. A true vote for a second block is held, since a peer's claim of a quorum makes consensus count it, and is
given to consensus at the release. `TestAHeldPrecommitThatIsSignedAgainIsStillHeld` and `TestAVoteForASecondBlockIsHeldAndThenShownAsEvidence` show it. The evidence comes that much later.
