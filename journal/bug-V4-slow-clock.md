# V4. A node whose clock was slow gave wrong answers when it was cut off

**How it showed.** With block times 25 s ahead, a node that was cut off alone served state up to 19 s old, and gave code 32 to good payments, even once it was proven behind.

**The cause.** A block was recent by the node's wall clock against the block's time, and a recent block overruled proof.

**The fix.** A block's age is the time since the node committed it, plus how late it came. That is measured from the median time of its own commit, allowing for how far the validators' clocks are ahead,
which the block that came soonest shows (`catchup.Clock`). So old blocks that come as a cut heals are old. After a start nothing is known of the clocks, so the node waits until two blocks have come no faster than they were made.
Proof of more missing blocks than can be made in 3 s overrules a recent one. The same allowance dates the calls of [V3](bug-V3-cut-off-together.md).

**What it costs.** A node whose clock is more than 3 s ahead refuses for about 10 s after a start, or after the clock has jumped, and in a stall that begins before then.

**The tests** are `TestANodeThatIsProvenBehindSaysSoWhateverItsClock`, and those in `clock_test.go`.

That fix brought [V10](bug-V10-steady-delay.md), and leaves [V11](bug-V11-slow-clock-and-delay.md).
