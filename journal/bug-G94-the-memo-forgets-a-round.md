# G94. The machine's memory forgot the votes of the round before

Found by the internal test of the fixes to signing, 9 January (signing5/3).

**How it showed.** A needed validator voted in two rounds, unheard, and its disk was rolled back. The chain stalled, with no cause shown.

**Cause.** [G86's fix](bug-G86-a-precommit-only-the-memo-knows.md) kept one prevote and one precommit. The second round's replaced the first's, which the others needed, and which the key cannot sign again.

**Fix.** The memo keeps the height's votes, up to the last 16. As before, they are verified and sent again, and nothing new is signed.

**Cost.** The memo holds three votes after a height of one round, where it held two. Its format changes, and no release has the old one.

**Test.** `TestAStallEndsThoughOnlyAMemoSawTheVotesOfTwoRounds` failed before.
The script that found it now sees blocks and no evidence, in two runs of two.
