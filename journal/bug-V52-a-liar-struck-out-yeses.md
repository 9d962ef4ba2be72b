# V52. One lying RPC server had a node drop its yeses, and can where no other speaks

Found by an internal tester of lying servers.

**How it showed.** A standard node was cut off, said yes to a payment, restarted itself and skipped blocks. Two of its servers had searched those blocks in vain. The third said that a block had the payment, and the node dropped it.

**Cause.** [F24's fix](bug-F24-kept-and-skipped.md) weighed only a lie that revives. Any word for "included" was believed, over any other, and the quickest server ended the round.

**Fix.** The node hears its servers until most of them say that the transaction was left waiting, or all have had their time, and goes by the greater number. A word for "included" needs the transaction's bytes and a height among the skipped ones, or else a used sequence in the node's own state.
If any server denies that word, every server is asked for the block, which is held against the archive's header. A block that has the transaction decides, and one that lacks it strikes the word out. If a tie remains, nothing is known, as in [V26](bug-V26-revived-by-a-stock-node.md) and F24: what has had a yes is offered, and a fast node's log is dropped.
A server earns more time as it answers, or a liar would have the only word on the end of a long mempool.

**What was weighed.** To ask every server for proof. But a node skips blocks when they are pruned, and a stock server's index outlasts its blocks, so honest servers would be disbelieved, and failed payments revived with no liar at all.

**What failed on the way.** At first a majority was final, and only a tie called for the block. An internal tester had two liars outvote an honest server that held every skipped block, and a yes was lost.
To take every disputed word for unproven would let one liar revive a failed payment wherever the honest servers have pruned its block. So a word is struck out only by a block that refutes it, which never befalls a true one. `TestABlockOutweighsAnyNumberOfServers` failed before.

**Tests.** `TestOneServerCannotHaveAWaitingPaymentTakenForIncluded`, and `TestOneServerCannotHaveAFailedPaymentTakenForWaiting` for the reverse lie, failed before. So did the case itself on real nodes, which then passed.

**Cost.** A silent server is waited for for 20 s, unless most say without it that everything was left waiting. A dispute, which one liar can raise, can take 20 s more, in which each server is asked for each disputed block. A server that answers slowly can have up to two minutes, over thousands of transactions. Meanwhile a standard node refuses broadcasts.

**Limits.** A liar that has seen the payment's bytes is still believed if no other server can speak for the skipped blocks. An honest server that has pruned the block in which it failed says the very same.
So are liars that outnumber those who speak against them, if the block that they name cannot be checked in 20 s: no server shows it, or the node has no archive. Honest servers that have pruned it, against one liar, say the very same.
The tester's two liars name a block that the honest server has pruned, so **that run still loses its yes**.
The other way round, most servers can still have a failed payment taken for waiting, if they are heard before the one that can show its block.
`TestALiarThatNoServerCanContradictIsNotBelieved` and `TestLiarsThatNoBlockCanRefuteDoNotOutvoteAnHonestServer` are expected to fail.

**Fixed** by [asking no server](one-front-end.md): the node's own committed state says whether a transaction can still run. `TestCodeZeroOutlivesThePeerAndASkipOverBlocks` takes the place of the marked tests.
