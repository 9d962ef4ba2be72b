# C89. Behind a limit that says 503, a courier never delivered L

Found by the internal test of clients, 9 January 2027 (clients5/4). nginx's limit answers so by default, and [C62](bug-C62-servers-that-limit-their-callers.md)'s fix knew only 429.

**Fix.** A 503 counts as a limit once the server has come back from it three times, each within 30 s of the next refusal. To count every 503 would have slowed a courier for minutes after each restart of a node behind a proxy.

**Test.** `TestStatus503IsALimitOnlyIfItComesAndGoes` failed before.

**Cost.** A load balancer with one dead node behind it looks like a limit, and is called more slowly.
