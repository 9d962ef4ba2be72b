# U12. `changeover-review` passed three kinds of lie

**How it showed.** A lookup or a balance that named a height a million blocks ahead passed, and so did a false header beside the true commit.

**Cause.** Nothing at or past the record's last height was judged, however early it was said. The header in a `/commit` answer was not read.

**Fix.** Such an answer is let off only if it came at most 5 s before the last block but one was seen, or later. The header must hash to the block's.

**Test.** `TestALieIsCaughtWhateverHeightItNames`.

**Cost.** None.
