# J46. A join by snapshot never ends on a narrow link

Found by the internal test of the record, 9 January (record2/2).

**How it shows.** At 4 Mbit/s, with four peers that have the snapshot, the joiner begins again and again.

**Cause.** It asks all for a chunk at once. They share the link, none arrives within six timeouts, and the download is given up.

**Open.** No fix has been tried yet. `TestADownloadGoesOnWhileAChunkIsComingSlowly` is marked.
