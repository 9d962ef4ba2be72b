# B163. Underpriced payments make an idle node refuse good ones (open)

**Found by** an internal review of 0.4.0, on real nodes.

**How it shows.** A node that holds many payments below the validators' gas price refuses good ones, on an idle chain. With 1,500 such payments, over half of the good ones were told that the chain is overloaded.

**Cause.** The pool offers them again every three blocks, for ever. The validator checks each again, and good payments wait behind its penalties.

**Not fixed,** and nothing was tried yet. Remind ever less often, and do not punish a low price.

**Test.** `TestWhatNoBlockTakesIsOfferedEverLessOften` is marked as expected to fail.
