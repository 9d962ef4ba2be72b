# J46. A join by snapshot never ends on a narrow link

Found by the internal test of the record, 9 January (record2/2).

**How it shows.** At 4 Mbit/s, with four peers that have the snapshot, the joiner begins again and again.

**Cause.** It asks all for a chunk at once. They share the link, none arrives within six timeouts, and the download is given up.

**Fix.** Bytes from a peer that owes a chunk count as progress, up to twice a chunk's size, so that other traffic cannot hold a download for ever. And an idle peer is first asked for a chunk that nobody has been asked for. It used to get an overdue one, which on such a link was nearly in.

**Test.** `TestADownloadGoesOnWhileAChunkIsComingSlowly` failed before. Its peer now counts the bytes that it sends, and it also has a silent peer and a babbling one given up.
