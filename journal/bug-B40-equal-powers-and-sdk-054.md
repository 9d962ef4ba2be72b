# B40. Stock nodes on a list never came back from the upgrade to SDK 0.54

**Found by** an internal review.

**How it showed.** A chain was handed to four equal validators, and then upgraded from SDK 0.53. Every node exited with `invalid block time`, at every start.

**Cause.** CometBFT 0.38.27 dates a block by the first vote that passes half of the power, and 0.39.4 by the first that reaches half. With equal powers and an even number of signers, those are two votes. So 0.39.4 refuses the stored block at which the old binary stopped. [That was mended](families.md) for our nodes alone.

**Fix.** The code that applies that block needs only exported names, so it has moved to `internal/module/decided`, and every kind of node uses it. `daemon.AddCommands` and `daemon.WithRoom` run it between making the application and starting CometBFT. A `start` that takes neither, as cosmos/evm's does, gives us no such moment, so `daemon.Commands` has `apply-upgrade-block` for it.
On a stock node it also puts the block in CometBFT's index, since nothing would later. On all nodes it now tells the evidence pool, which would otherwise have proposed the block's evidence again.

**Weighed.**
- To scale and perturb the powers, so that they seldom split evenly. That changes what every explorer and light client sees, and the thresholds with it, and a nil vote would still do it.
- To reject such a proposal at the upgrade's height. `ProcessProposal` is not shown the votes' times, and with four equal signers every proposal is such a one.

**Cost.** From SDK 0.54 on, a stock start opens the block store and the state store once more.

**Left open.**
- *A stock node that takes the new binary one block early,* before it has stored the upgrade's block, refuses that block from its peers ([B53](bug-B53-a-binary-changed-a-block-early.md)). Our nodes get round that through a private field. No public interface reaches the check. The old binary fetches the block and stops, and the new one then goes on. A supervisor that switches on `upgrade-info.json` is not early, unless the application executes proposals optimistically.
- *A rolling upgrade from an earlier 0.38 to 0.38.27.* By reading, an unpatched node refuses a patched proposer's block whenever the medians differ. That costs rounds, and once two-thirds are patched it stops the unpatched nodes until they upgrade. The proposer's time is CometBFT's to choose. To require 0.38.27 in `-module50` and `-module53` would end it, but adopting promises to raise neither the SDK nor CometBFT, and two tests hold it to that. The wiring's reference says when to take that release.

**Test.** `TestAStockNodeAppliesAndIndexesTheBlockAtWhichAnUpgradeStoppedIt`, on SDK 0.54 and 0.55.
