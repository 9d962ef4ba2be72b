# G56. A remote signer that answered with only a time and a signature stalled the handoff for good

Found by the internal test of users' setups, January 2027, as user/1.

**How it showed.** The validator was counted as ready, the sets were swapped, and L+1 never came. The node said `a_third_forgot`. An unmodified node works with that signer.

**Cause.** CometBFT's client puts the answer in place of the request, and consensus reads back only the time and the signatures. The guard read the position from it too. So it remembered height 0, and took its own vote for another node's.

**Fix.** `signer/remote.go` gives the client a copy, and takes back only what consensus would.

**Tests.** `TestATerseAnswerIsRecordedAsAsked` fails without it. Every test's remote signer now comes from `internal/testing/testsigner`, which mixes both kinds of answer in one run. Running each test twice would have doubled their time.

**Cost.** None but [G57](bug-G57-an-unverified-answer.md)'s.
