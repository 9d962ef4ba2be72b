# B141. The view's JSON was not a node's

Found by an internal review of 0.4.0 (reports/3), 10 January 2027.

**How it showed.** The view's own answers to `abci_query` had no `code`, so monitors that test it took each for a failure.

**Cause.** The result was encoded by value, which skips the method that writes empty fields. Our tests compared decoded values, in which a missing field is zero.

**Fix.** A pointer. Comparing the text of both, by every route, showed four more differences, which are gone too: a newline after each answer, the order of an error's fields in REST, a `height` in the refusal of a height that the node lacks, and the order and page keys of `signing_infos` on a chain that has never changed hands. After a handoff the bonded still come first, on purpose.

The words of an error are not compared, since they differ among nodes too.

**Test.** `TestUnderStakingTheViewWritesTheSameJSONAsItsNode`.

**Cost.** None.
