# K4-28. Four small things in plain use

Found by [an internal review of the manual](internal-review-23-manual.md), and [a trial of the release](installing-and-releasing.md).

**How it showed.** A healthy `join` logged an error. The adopter example had no `init`. `go install` fails. A stop can outlast Docker's 10 s.

**Cause.** The newest snapshot often lacks the two blocks that prove it. The example lacked x/genutil.

**Fix.** A snapshot that is too new is an error only after 10 s. The example has `init` and `genesis`.

**Test.** `TestAJoinerLogsNoErrorForASnapshotThatIsTooNew` failed before. `TestTheDaemonMakesAGenesisFileWithAValidator` runs the example's new commands.

**Cost.** None.

**The other two are no bugs.** Go refuses to install any module with a `replace`, which the SDK needs, and no page offers that command. A node cannot lengthen its supervisor's patience, and to stop sooner would drop the handing on of transactions. [The deployment page](../deploy/README.md) gives both.
