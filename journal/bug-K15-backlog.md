# K15. A great backlog can outlast the drain (open)

**How it showed.** At cd80966, in `make links` with two networks on 14 cores, 618 of `backlog.toml`'s 27,767 packets were settled only after the drain.

**Cause.** Not traced yet, and nothing has been changed for it. At c0eb883 the scenario passed its one run, alone on 7 cores. It had also passed before, with 4 s to spare, so that shows no fix.
`make links` has not been run again.

**Test.** `TestALateRelayerOnFewCoresSettlesAGreatBacklog`, in `lab/e2e` under the tag `slow`, is that run. It is marked as a known bug, and has yet to be seen to fail.
