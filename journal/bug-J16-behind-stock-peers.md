# J16. Behind stock peers a node was never ready

**How it showed.** A node whose peers all ran stock CometBFT stayed in `filling_archive`.

**Cause.** The archive could be filled only from a peer that kept one.

**Fix.** When peers have brought nothing for ten seconds, the `rpc_servers` are asked: for commits, validators and evidence, and by their index for the blocks that hold packets. All of it passes the same checks as a peer's answer.

**Tests.** `TestANodeBecomesReadyBehindStockPeers`, `TestAnArchiveIsFilledFromTheRPCOfAStockNode`, `TestEvidenceAndAHandoffAreTakenFromTheRPCOfAStockNode`. Two tests of a joiner with no archive now also deny it the first blocks by RPC.
`stock-sentries.toml` with `stock_nodes = 0`, where no old full node keeps an archive, changed hands and passed its audit, in one run.

**Cost.** Two requests for each block, eight blocks at a time, to each server. No long history was tried. If every server says that it lacks a packet, that counts towards `archive-patience`, as a dialled peer's word does.
At first it did so even if a peer had given the blocks and was only away. It no longer does (`TestAServersDenialCountsOnlyIfNoPeerHasHelped`), though a restart forgets that peer.
Behind stock peers, a server that was down kept a node from giving up on a packet that nobody has, and so from being ready ([J23](bug-J23-a-server-that-never-denies.md)). The fix also exposed the node to [J22](bug-J22-countless-empty-results.md).
