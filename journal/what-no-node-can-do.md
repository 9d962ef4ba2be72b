# What no node can do: an internal review

The reviewer wrote none of the code. Each row of the README's first table was claimed to be either unavoidable or a dependency's own behaviour, and to be no better on an unmodified node.
For each, the reviewer looked for a node that avoids it and keeps the other promises, held the row against the code, and ran its story on unmodified nodes.

| Row | Verdict | Unmodified node | The row had said |
|---|---|---|---|
| [K7](#k7) | Confirmed, once a case outside the proof was fixed | Worse | Too little |
| [G49](#g49) | Confirmed | No better | Too little |
| [N5](#n5) | Confirmed in part: unavoidable only once five-ninths has left | Has no floor, but is slower to drop a validator that stops | Too little |
| [V26](#v26) | Confirmed as the SDK's. `TxRules` avoids part, and is off for a new adopter. | Worse | Too little |
| [J32](#j32) | Confirmed as CometBFT's, and unavoidable behind unmodified validators | The same | Enough |
| [J18](#j18) | Confirmed, once a case outside the proof was fixed | The same | Too little |
| [V130](#v130) | Confirmed, if a healthy node must answer | Worse | Nothing: it was an assumption |
| [N9](#n9) | Confirmed as CometBFT's. Stale matches could be avoided. | The same | Too little |
| [N8](#n8) | Confirmed as wasmvm's. It could be made shorter. | Worse | Too little |
| [F23](#f23) | Confirmed as the SDK's. `TxRules` avoids part, and is off for a new adopter. | The same, or worse than with `TxRules` | Too little |

"Unmodified" means the SDK's own `start` on Larkspur's application in `node/unmodified_test.go`, and the SDK's modules with none of ours in `x/changeover/unmodified_test.go`.
Both files were run on SDK 0.53, 0.54 and 0.55. Their tests assert that the fault shows, so one fails when a dependency is mended. A *probe* below was run once and not kept.

## K7

**The argument.** Validators that are restored from snapshots, and reach nobody who saw more, have the same bytes and hear the same messages as validators that crashed then. Check 4.7 makes those sign, so these do.

**The attempt.** A counter in hardware would tell the two apart, but it is state outside the disk, like a remote signer, and no node can count on one. To ask an operator after every reboot breaks 4.7. Neither refutes it.

But the code also signed where no crash looks the same. A validator whose snapshot was over five minutes old needed the word of a third that had stayed, and took that from any one of its `rpc_servers` that said `stalled`. That field is unsigned.
So a server with no key could free snapshots of any age, and the manual advises listing other operators' nodes. `TestNoServersWordFreesValidatorsThatWereRestoredFromOldSnapshots` showed it on processes: half of the power signed at a height that the chain had passed.

| Fix | Outcome |
|---|---|
| Ask two servers | Two liars do the same. |
| Have a server pass on the validators' signed statements | It keeps both promises, but is a new route and a new check. Not built. |
| **Take no server's word** | Chosen, since safety wins. 7b375c02 is the last release with it. |

It costs the override for a needed validator behind unmodified sentries that was down for five minutes, which is [G67](bug-G67-a-long-outage-needs-the-override.md).
The test of that case went on passing without the server's word: its validator was back before the other had voted, and a fresh vote is evidence too. It now waits for that vote, passes with the old code, and is marked.

The row also said "no running node", where a running node that cannot be reached is no help, and left out that any one restored validator can double-sign.
A lying validator can also complete the third that stayed. A fork then still takes a third of the power that is restored or dishonest.

**Run:** the marked tests, and `TestUnmodifiedValidatorsThatAreRestoredForkTheChain`. **Only read:** the lying validator, one validator's double vote, and that CometBFT heeds no snapshot's age.

## G49

**The argument.** A clone that cannot hear its twin sees what the restarted holder sees. Two homes with no lease see what a validator sees at a chain's first height. An unmodified twin votes before anything can tell the holder.

**The attempt.** A key with no lease could need `take-key` before it ends a stall. That breaks 4.7 at every genesis and for any newcomer whose claim is late, and a script that deploys both twins would run it on both.
A clone could be told by the machine's identity, but a clone of a virtual machine has that too, and a container changes it at each start.

The row said "in a stall", but the stall need only be apparent. A clone behind an unmodified sentry that is cut off signs while the holder and the chain go on. The same argument covers that, since the sentry looks just so in a true stall.
`TestACloneBehindAnUnmodifiedSentryThatIsCutOffDoesNotVote` is newly marked. `take-key` and the override beside a paused holder can double-sign too, on an operator's word, as the manual says.

**Run:** the marked tests, on guards with no network, and `TestAnUnmodifiedValidatorAndItsCloneDoubleSign`. **Only read:** an unmodified pair that can hear each other.

## N5

**The argument.** If a share *x* has left, those who stay must be a quorum. So the active set has under 3/2 × (1 − *x*), and a third of that can fork. At *x* = 5/9 that is 22.2%.

**The attempt succeeds below five-ninths.** The marked test has 33% leave, and the other 67% are a quorum as they are. With the one line taken out that sheds a leaver after ten minutes, that test passes, and so does `TestHalfOfTheOldSetCanStopWithinSeconds`.
That alone is no fix: once the quorum needs anything, all leavers are shed up to the cap, and 22.2% is back. The smallest whole fix sheds only the power that the quorum lacks, and lets staking jail a leaver in the usual way.
It was not built. It changes consensus, the model and the audit, and leaves no slack: any crash then stalls the chain. So between a third and five-ninths this row is [a choice](shedding-on-notice.md), and no proof.

An unmodified chain drops all of a validator's power in the block in which its operator withdraws its own stake, with no cap. It drops one that merely stops only after its window for downtime, where a clean stop during a plan takes ten minutes here.
So a chain whose window is hours is, for those hours, harder to fork and easier to stall. The row also began at a third, though every leaver lowers the bound.

**Run:** that change, the marked test, and `TestOnAnUnmodifiedChainDeparturesLeaveLessStakeAbleToFork`, which compare voting power and fork nothing.

## V26

**The argument.** The code is true of its block, and the next header commits to it.

**The attempt.** A node could refuse such a block's results until the sequence is used. That may be never, and relayers read those results, so any proposer could stop them. To use up the sequence would let a proposer erase any transaction.

The row was written for a chain with `TxRules`, which a new adopter no longer has. Without them an honest proposer does it too, whenever an earlier transaction of the block has spent the fee. The smallest fix of that part is to turn them on by default, which [was decided against](public-wiring.md).
The row also named only `block_results`. A probe found the code in a search by height and in subscriptions too. A lookup by hash withholds it, where an unmodified node's does not.

**Run:** the marked test, that probe, `TestAnUnmodifiedNodeShowsACodeForBytesThatRunLater` and `TestWithoutTheRulesBytesThatABlockHasFailedRunLater`. **Only read:** the EVM's case.

## J32

**The argument.** No header covers events, so a node with wrong ones receives what a right one does.

**The attempt.** That holds behind unmodified validators. Ours could sign a digest of their events, and a node could refuse events that a quorum contradicts. The marked test has such a validator, so it is no witness of an impossibility.
But CometBFT lets events and logs differ between honest nodes. A node with `--trace`, or the first to take a patch release, would refuse its relayers, and a mixed set would sign no one digest. That is the dependency's design, and not ours to mend.

**Run:** the marked test, and `TestAnUnmodifiedNodeServesAWrongExecutionAndKeepsItInItsIndex`, with a false event of each kind, a false log and a false parameter.

## J18

**The argument.** Two true histories can differ only in their priorities, with the block that shows which is which pruned.

**The attempt.** A node could serve no priorities that it was only told. An error would stop relayers, and an unmodified joiner would take -1 for the truth. Validators' attestations would need every validator to run our node.

The row said that all servers must lie, but the node took the majority of those that answered. We first let that stand, since CometBFT 0.38 compares only the last validator's priority, and one liar beside an honest server misled it in a run.
The same test failed on 0.39 and 0.40, which compare them all and stop. So our node was worse than an unmodified one, and **it now needs its servers to agree.** `TestOneHonestServerShowsUpALieAboutAnyPriority` failed before, with two liars of three. 7b375c02 has the majority.
The cost is that one such liar among three servers holds up a join or a repair until the operator takes it out, as one of two always did.

Headers may take 200,000 blocks to refute a small lie, so the row no longer offers that comfort.

**Run:** the marked test, and `TestAnUnmodifiedJoinerServesFalsePrioritiesIfItsServersLieAlike`. **Only read:** the lost rounds.

## V130

**The argument.** A node whose clock is slow, and whose blocks all come as late from unmodified peers, receives what a healthy node does. A server that has never answered adds nothing.

**The attempt.** A node avoids it by refusing until the kernel calls its clock synchronised. [That was built](the-latest-clock.md), and refused for good beside a healthy unmodified validator, so wallets and relayers could not use it.
A transaction of the node's own would be a round trip that unmodified peers relay, but a full node has no funded key. So the proof holds for any node that answers on such a machine. It is a wrong answer under default settings, so it has a row and its marked test again.

**Run:** the marked test, on the clock's model, and `TestAnUnmodifiedNodeCallsAnyOldStateTheLatest`, in which a node with a true clock is 100 blocks behind.

## N9

**The argument.** Once a block and its results are pruned, nothing in the home tells a wrong entry from a true one.

**The attempt.** To serve nothing of pruned blocks would hide the only copy of every adopting chain's history, against check 6.8.

The row said that indexing the block again mends it. It mends the result, but CometBFT leaves the old events' keys. In a probe, a wrong binary was rolled back, and a right one indexed and pruned the block. A search for the false event still found the transaction, on the unmodified node and then on our standard one. A fast node does not read that index.
That part could be avoided, by holding each match against its filed result, at the cost of decoding every match. It was not built: the result that is served is true, and an unmodified node does the same.

**Run:** the marked test, that probe, and the second half of J32's test on unmodified nodes.

## N8

**The argument.** wasmvm opens the compiled file itself, and the file can change after any check of ours.

**The attempt.** A file system that verifies its reads would close it, but that is the operator's. Nothing in the node can.

The row said "just damaged", which holds only with the VM's memory cache off, as the marked test has it. By default a damaged module that was loaded once stays in memory after the node has deleted its file, until others push it out or the node restarts.
`TestDamagedCodeThatTheVMHasLoadedGoesWithItsFile` is newly marked. The smallest fix of that part is to restart the node whenever it deletes a damaged module. It would shorten the fault and not end it, so it was not built.

**Run:** both marked tests, and `TestWasmvmAloneRunsDamagedCodeForGood`, all on the real VM with no node around it.

## F23

**The argument.** An amino signature covers no bytes, so both encodings are valid, and no node can tell which came first.

**The attempt.** A chain could refuse all but one encoding, and with it honest wallets. The rule for gas could count a decimal in its short form, but a contract pays to parse its own JSON, so the row would stay.
We guessed that zeros before any coin's amount would do too, which would have reached every amino payment. Amino JSON signs that string as it is.

Without `TxRules`, plain padding does it to any amino transaction, which the row had left out. The smallest fix of that part is V26's.

**Run:** the marked test, and `TestWithoutTheRulesACopyOfAnAminoPaymentFailsInItsPlace`, for padding and an added key. In a probe, an added key and zeros before a decimal each ran out of gas in the original's place with `TxRules` on, and the decimal did on an unmodified chain too.
**Only read:** a contract's JSON, and coins' amounts.
