# C89. Behind a limit that says 503, a courier never delivered L

Found by the internal test of clients, 9 January 2027 (clients5/4). nginx's limit answers so by default, and [C62](bug-C62-servers-that-limit-their-callers.md)'s fix knew only 429.

**Fix.** A call that gets a 503 is sent again, after pauses that double, while the server has answered something in the last two seconds. No other call waits for it.

**What failed on the way.** The first fix took a 503 for a 429 once the server had come back from it three times. The internal test of the fixes of links broke that twice.
With one stray 503 in 20 calls the rate fell to two a second, and at most 1 of 300 transfers arrived (links5/1). And one restart behind a balancer was taken for a quota (links5/3). A guess about the server must not set the rate of all calls.

**Test.** `TestStatus503SlowsOnlyTheCallThatMetIt`.

**Cost.** Calls take up to 3 s to fail when a node behind a proxy has just gone down. Behind such a limit, vital calls have no priority.
