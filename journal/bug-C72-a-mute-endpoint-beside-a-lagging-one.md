# C72. A mute endpoint shut out a lagging one

Found by the internal test of the fixes of links, 9 January 2027 (links3/4).

**How it showed.** One endpoint was current, and passed no transaction on. The other worked, 40 s behind. No update reached the client, which expired.

**Cause.** Since the fix of C65 an endpoint that is behind is asked only when the others fail. The mute one took every transaction.

**Fix.** A transaction that is in no block after 2 s is also offered to every endpoint that is behind. Their answers are ignored, since they are about the past.
Giving them back their turns for broadcasts would not do: each other call moves the preference back, so the second of two would never be reached.

**Test.** `TestATransactionIsOfferedToAnEndpointThatIsBehind` failed before.

**Cost.** One call to each such endpoint every 2 s, while a transaction waits.
