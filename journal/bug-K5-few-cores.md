# K5. Standard nodes that are short of cores starve senders and relayers (open)

**How it shows.** `no-refunds.toml`, with standard nodes on 5 cores. At cd80966 a payment waited 119 s, and 9,144 of 16,000 packets were refunded. At c0eb883, run once, with other work on
the machine's other cores, a payment waited 167 s and 9,357 were refunded. Blocks kept their pace, and every payment was saved in the end.

**Cause.** Not traced yet, and no fix has been tried.

**Test.** `TestStandardNodesOnFewCoresStarveNoSenderAndNoRelayer`, in `lab/e2e` under the tag `slow`, is expected to fail. It takes nine minutes, and is not part of CI.
