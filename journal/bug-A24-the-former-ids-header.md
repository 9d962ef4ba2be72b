# A24. After a restart under a new id, `export` refused the earlier handoff's header

Found by an internal tester. It broke D61.

**How it showed.** Every node served the header from `config/handoffs`. But `changeover export` said that it belonged to another chain, and to name another node, and `status` listed past handoffs as unread for good.

**Cause.** Both held every header to the chain's present id.

**Fix.** These two take a header of another id if the endpoint is of this chain and has no block so low. Its signatures are verified under the id that it names. Couriers and relayers take no such header.

**Tests.** `TestAHeaderOfAFormerIDIsTakenOnlyIfAskedForAndFromBeforeTheChainsFirstBlock` failed before. The tester's script now passes.

**Cost.** One more question, for such a header. `--trusted-height` still fails there, since the restart kept no other header of the former chain.
