# B120. A failure's log was lost, and an interrupted run left its nodes behind

**Found by** CI. Two merges were refused for a test that had failed by chance, and neither cause is known for certain (H8, H9). The second half is U71, from [the checks of 0.4.0](release-0.4.0.md).

## The log

The runner printed a failure's output when it happened, and ended with its name and the path of its log. Only the end of the output was kept, and the machine was gone.

It now ends with each failure's last lines, and then with one line of name and one of cause for each. All failures share 24,000 bytes for the first and 2,400 for the second, so a flood from one cannot push another out.

- **The last lines alone would not do.** A test of a network prints its nodes' logs after it has failed. So the excerpt begins at the first complaint of testify, the runtime, the race detector or Node, if there is one.
- A process that runs a whole package is cut up by test.
- A failed step of the build is shown in the same way.
- Jobs that an interruption ended come before the real failures, with a line each. The oldest shows its last lines, since it may have hung.
- A runner that is killed prints no summary, so the line that it prints each minute is followed by the causes so far.
- The summary is printed before any file is written. A full disk used to prevent it.

## The nodes

The runner killed each job's process group. The guides' tests give each terminal a group of its own, as `knownbug` does its test, and leave it to their cleanup, which an interruption or a timeout skips. The next practice network on those addresses then failed.

| Option | Verdict |
|---|---|
| Catch the signal in each test | No. It misses a timeout, a panic and SIGKILL, and every new test must remember it. |
| Find a job's processes by a variable in their environment | No. It reads other users' processes, and some nodes get a clean environment. |
| A PID namespace | No. It needs privileges that many hosts withhold. |
| A parent for each job that adopts its orphans (`PR_SET_CHILD_SUBREAPER`), and kills its children until it has none | **Chosen.** It also ends the job when its pipe from the runner closes, so it outlasts a SIGKILL of the runner. |

**Cost.** One small process for each job, and the runner now builds on Linux alone. A job's CPU time now includes that of its orphans. Plain `go test` of the guides still leaves nodes if it is interrupted.

**Tests.** `TestAnInterruptedRunNamesItsFailuresAndLeavesNoProcess`, `TestTheCausesAreShortHoweverMuchWasLogged` and `TestEveryTestIsRunAndEveryFailureIsListed`.
