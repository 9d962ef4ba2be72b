# C77. The first minute's allowance is used at once

Found by the internal test of the fixes of links, 9 January 2027 (links3/2).

**Open.** It is what the fix of [C70](bug-C70-a-limit-by-the-minute.md) has left.

**How it shows.** Each chain's server allowed 360 calls a minute. A courier that had just started used them in about 25 s. Three rescues took 33 to 48 s, and once the limits were known they took about 10 s.

**Cause.** Until its first refusal such a server looks like one with no limit, and a courier then makes about 14 calls a second.

**What would fix it.** A courier that never polls a server over five times a second, which would slow every handoff, or one that reads the headers by which some servers announce their limit. Neither has been tried.

**Test.** `TestTheFirstMinutesAllowanceIsSpreadOverIt` is marked.
