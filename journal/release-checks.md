# The long checks before release 0.2.0

CI leaves out the checks below for their length. The aim was to run each once on the final code. **There was not time for all of them.**
Nothing was run twice, and no test was changed. They shared one machine of 32 cores, with three to five cores for most networks.
The tests of `make faults`, `make links` and `make planted` were started one by one from a queue, on the programs of `make build`, and not through those targets.

| Check | Commit | Result |
|---|---|---|
| `make evm-test`, on SDK 0.53 and 0.54 | 3efb17a6 | Passed |
| `make wasmd-test`, on wasmd 0.61 | 3efb17a6 | Passed |
| `make wasmd-test WASMD=0.70` | 3efb17a6 | Passed |
| `make faults`: 22 scenarios and 7 other tests | 3efb17a6 | All passed. The slowest wait from the switch on was 38.2 s, in `orphans.toml`. |
| `make links`: `no-refunds.toml`, `rival-relayers.toml`, `backlog.toml` | 3efb17a6 | Passed. They ran as the queue emptied, so with cores to spare. |
| `make links`: the marked test of K5, on 5 cores | 3efb17a6 | Passed this once, and stays marked |
| `make links`: the marked test of K15, on 5 cores | 3efb17a6 | Passed this once, and stays marked |
| `make planted`: `no-guard`, `exactly-two-thirds`, `update-twice`, `refused-but-kept`, `accepted-but-dropped` | 3efb17a6 | Passed: each bug was caught, and each scenario passed without it |
| `make planted`: `late-code` | 3efb17a6 | **Failed** |
| `make planted`: `no-rescue` | 3efb17a6 | Passed |
| `make release-test` | 4966d52a | Passed |
| 30 fresh seeds | 3efb17a6 | **18 were run to the end**, of which 18 passed |

## Seeds

We chose 10002001 to 10002030 before drawing their scenarios, with the default kind of node. Sixteen have strangers or sentries, and so need eight cores.
The other fourteen were given the cores first, so **the seeds that ran are lighter than a fair sample.**

| Result | Seeds | Their last two digits |
|---|---|---|
| Passed | 18 | 01, 02, 03, 04, 05, 06, 07, 08, 11, 12, 14, 15, 18, 21, 22, 23, 28, 29 |
| **Not run** | 12 | 09, 10, 13, 16, 17, 19, 20, 24, 25, 26, 27, 30 |

Among those that passed, the slowest wait from the switch on was 19.9 s, in seed 10002022.

## `late-code` was caught, but not by the check that its test names

The planted bug makes nodes join without the newest contract code. The scenario takes it that nothing uses that code, so that only the audit's check 6.4 can notice.
In this run a joining node reached a wrong app hash after block 70, and stopped with `the node's state is wrong`. So the rehearsal failed, as it should,
but before the audit judged any promise, and the test requires 6.4. The scenario passed without the bug. **The test is not mended, and this run does not show that 6.4 can fail.**

## Seen in runs that passed

- Two reports listed panics in the logs of unmodified nodes: `leveldb: closed` in two old sentries in `stock-sentries.toml`, and a nil pointer that a counterparty recovered from in `rival-relayers.toml`.
  A test that passes deletes its logs, so we did not read the stacks. The second may be [one that we have met before](failed-rehearsals.md#a-panic-in-a-linked-chains-node).
- `backlog.toml` sent 25,133 packets, and its test requires over 25,000. That is little margin.
