# Two flaws of following that the model showed

[The model](internal-review-22-model.md) held only by two assumptions. Both were then broken on the Go code, in the whole application, and both are now rules of the code.

## A key that changes hands in a gap

A stranger bonds another's public key with one coin, and opts in. No set counts for an unbonding period, in which the stranger unbonds and the holder registers the key.
With the next set, **the stranger had a quarter of the seats,** which was the cap. It happened as well while sets were proven all along, and refused for leaving too few.

**The root.** An entry shows who had a key at one moment, and was trusted for as long as the key was in each set that counted, however far apart those were. The rule against *new* claims to *old* sets was half of the right one.

**The mend** is one rule for both halves, in `ownership.holds`. A key that was bonded at two moments within a trusting period had one operator at both. So an entry holds for a set if its own header is that near,
or if the set that counts is, and has its key. An entry that does not is *outdated*: it is left out when that set is tried, anyone may prove it again, and couriers do. Until `min_validators` have been, the last good set stays, with the alarm.

| Not chosen | Why |
|---|---|
| Drop every entry when a set is proven after a gap | That set has not waited, and may be forged. It would also go below the floor. |
| Keep an outdated entry at its old power | An operator whose record is gone can never be proven to have opted out. |
| Count the gap from the last set that was *proven* | The key can be missing from refused sets while its entry stays. |
| Store in each entry when it was last seen | Every set would rewrite every entry. |

**The cost.** After such a gap each validator takes one more proof. One whose proof is later than the others' is no candidate in between, so its seat shrinks by steps until then.

`TestAStrangerCannotClaimAKeyThatWasFreedSinceTheLastGoodSet` expected two validators to keep their entries through just such a gap, which the chain cannot tell from the stranger's. It now proves them again, and asserts the same.

## A heartbeat that lands late

With a step of 10 s and heartbeats that live for 100 s, one that was signed before its sender died, and landed after the suspension had ended, **won the dead validator a step's power.**

**The root.** The suspension looked at heartbeats that had landed, and not at those that still could. It now lasts until a later one has come, or the chain has forgotten every block from before it, so that none can name one.

To demand that a newcomer's heartbeat be younger than a step would need no memory. But with a step shorter than a heartbeat takes to land, nobody would ever be seated.

With both rules, and no assumption, the model's search has 7,409,476 states, where it had 1,540,297.
