# An eighth review: other applications, by the guide alone

An internal review, by someone who had written none of the code. It adopted the library in applications that it had never met, going by
[the guide](../docs/adopting.md) and not by the examples, and read the source once something had failed. The reviewer also wrote the fixes, and only the first two have been [reviewed by another](#checked-by-another).

No node computed a wrong result, and no chain halted. What broke was mostly the laboratory, which failed sound chains or refused bad input too late.

## What was tried

All are built on the application in ibc-go's `testing/simapp`, in a module outside this repository. They are not kept.

- **Plain:** that application, with x/evidence added, which it lacks, and with the provider source.
- **Awkward:** a prefix of 28 letters, coin type 60, a coin of 18 decimals, and fees in another coin; a post handler that charges; the priority mempool, with a first
  pseudo-transaction that `ProcessProposal` demands; vote extensions that proposals verify; optimistic execution; a start flag that it cannot do without; a staking module
  that ends only every fifth block; 10 million gas a block; no x/mint, though its store is left; and a snapshot extension whose files are written in every third block and all read in each.
- **Tight:** 2 million gas and 200 kB a block, dear signatures, short memos, a least commission of 10%, a quorum of 80%, and neither x/mint nor its store.

Every rehearsal had four old validators, blocks of 500 ms, one link and 20 payments a second. In each an old node crashed in a commit, a new one was wiped, and the largest new one was killed at the handoff.

| Application | From | Route | Nodes | The slowest payment | Verdict |
|---|---|---|---|---|---|
| Plain | Genesis | list, hub, staking | Standard | 3.0 s | Passed |
| Plain | That run's data, with IBC v2 | hub | Standard | 3.1 s | Passed |
| Awkward | Genesis | list, staking | Standard | 3.0 s | **Failed** (1). The same record passes the mended audit. |
| Awkward | That run's data | list, staking | Standard | 3.0 s | The same. No file or folder of the home changed in size or time. |
| Awkward | Genesis | hub, list | Standard | 3.4 s | Passed |
| Awkward | Genesis | list, hub | Mixed, on the chunked store | 2.9 s | **Died** (3), and passed after the fix |
| Awkward | That run's data | hub, staking | Fast, on the chunked store | 3.7 s | Passed |
| Tight | Genesis | hub | Standard | 2.9 s | **Stopped by hand** (2), and passed after the fix, at 7 payments a second |

Of thirteen wrong commands, twelve ended with exit 2, a reason, and nothing left behind: daemons without the module, the command or x/gov, one that loads its own state, data of another
chain or with other stores, and so on. The other is (4). The conformance test named the remedy for a missing module account, a missing `Load`, and votes checked against staking.

## What broke

| | What happened | The fix | Test |
|---|---|---|---|
| 1 | The audit called honest nodes liars, for proving a key absent from an empty store. Such a proof has no neighbours to show. | A store whose proven root is the empty hash holds nothing. | `TestAnAbsenceFromAnEmptyStorePasses` |
| 2 | The load asked for more gas than the chain's blocks hold. After three minutes payments waited 56 s, and the gate was rightly shut. | The rate gives way to the limit on gas, and the report says so. | `TestTheLoadGivesWayToALimitOnGas` |
| 3 | With the fast node and a mempool of the application's own, every fast node refused to start. No scenario could turn the fast mempool off. | The daemon tells of its mempool, and fast nodes leave it be. | `TestAFastNodeLeavesAnApplicationItsOwnMempool` |
| 4 | `--state` on a home that lacked an extension's files started the whole network, and ended with exit 1. | The trial checks the extensions, and the tool exits with 2. | `TestDataThatLacksAnExtensionsFileIsNotServed` |
| 5 | A failed `start` printed its usage, which buried the reason. All our own daemons silence that, so nobody had seen it. | `start` and `join` silence it themselves. | `TestANodeThatFailsPrintsNoUsage` |
| 6 | If `PrepareProposal` used all of a block's gas, heartbeats were added beyond it. The SDK's `ProcessProposal` rejects such a block. This was found by reading, below. | Heartbeats that do not fit are left out, as they were for bytes. | `TestAMempoolOfItsOwnIsToldOfTheRoomAndNoBlockIsOverfilled` |
| 7 | A genesis file without the module's section was refused for having no stake. | The error says what is missing. | `TestAGenesisWithoutTheModuleIsRefusedAsSuch` |
| 8 | The conformance test panicked for want of the default of the application's own flag. | The option `Flags`, which the error names. | `TestAnApplicationHasTheDefaultsOfItsOwnFlags` |
| 9 | A chain without x/evidence was told to set a field. | It is told to add the module. | `TestInstallSaysWhatToMend` |

## Tests that had been replaced

Each was compared with its form at 1fe8df1.

| Test | Was it as strict? | Now |
|---|---|---|
| Room for heartbeats, moved from the node to the wiring | **No.** The case of an application's own mempool that is out of gas was lost, and hid (6). The case of a second round went with its mechanism. | Restored |
| The adopter's refusals | **No.** Four mistakes that `Load` used to refuse are now mended by it, and nothing checked the mending. | `TestLoadMendsOrdersAndHandlersThatWereSetAfterInstall` |
| Absent proposers | **No.** It no longer checked any length of time, nor that precommits end a wait. | Both are in `attendance_test.go` |
| The swarm's simulation; the archive's application | Yes. The old cases have their sizes, seeds and limits. | |
| Scenarios, and the limits of the audit | Yes. No old scenario has changed. Seeds above 1,000,000 keep their faults, but may now draw CosmWasm, IBC v2 and rescue. | |

The audit asks less of a team's own daemon than of Larkspur, and says so in its report: minting by the team's rules has no limit, and `audit` without `--daemon` keeps the last replay's findings.
It also passes over the packets that a fork sends on the real chain's channels.

## Checked by another

Someone who had written none of them read three changes to the laboratory, for strictness that they might have lost.

| The change | Verdict |
|---|---|
| An absence from an empty store (1) | Nothing is lost. The store's root is first proven under the signed app hash, and only a store without keys has that root. A proof without neighbours still fails for any other store, and a test holds it to that. |
| The rate gives way to the limit on gas (2) | No limit of the audit has changed, and no run without `--daemon`. But a rate that the scenario wrote is lowered too, even one that the chain could just carry, so a pass is only of the rate that the report gives. |
| With `seeds`, a chain with snapshot extensions lists peers too | It is needed, since no node could join otherwise. But such a run would pass if peer exchange were broken: only a chain without extensions tests that. With `--daemon` the report did not say so, and now does. |

## What is left

- A proposer that is new to the set, or has missed one height, used to get its whole time on a fast node, and now gets a quarter. That is a change of rule, and the test follows it. No unit test covers how `setTimers` puts the rules together.
- Without x/gov the conformance test passes, even if nobody can act for the authority. The guide now says so.
- An application that always fills its blocks, whatever room it is given, leaves none for heartbeats, and does not change hands while that lasts.
- The conformance test never calls a snapshot extension. A daemon that needs `check-extensions = false` cannot be rehearsed.
- The trial's payments and the load's transfers ask for 400,000 gas, so a chain on which they cost more cannot be rehearsed. The load's rate does not give way to a limit on a block's bytes.
- Not tried: depinject, the upgrade that adopts the module, and offering a fork's transaction to the chain that it came from. The chain ids differed in each run.
