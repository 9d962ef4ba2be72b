# V13. Payments wait over 60 s behind full mempools, on standard nodes (open)

**How it showed.** [The check from outside](internal-review-13.md) ran `full-mempools.toml`, whose bursts outrun its 80 KB blocks while nodes fail. Check 4.1 failed. No payment was lost, and no answer was wrong.

**It came with the latest fixes.** These six ran at once, each on five cores of its own, with the outside checker:

| Code | Slowest payment, in seconds | Checks that failed |
|---|---|---|
| cd80966 | 50, 44, 53 | 2.9, 3.2 and 3.8: packets were stuck, which was V1 |
| c0eb883 | 100, 106, 108 | 4.1 |

**Cause.** Not traced. One guess is that the relays which V1 kept out of these small blocks now take room in them. Another is that nodes now refuse for longer after each fault.

**Fix.** None has been tried. Nothing was undone, since the fix at fault is not known, and both suspects mend worse bugs.

**Test.** `TestStandardNodesOnFewCoresKeepNoPaymentWaitingBehindFullMempools`, in `lab/e2e` under the tag `slow`, runs that scenario at 100 payments a second, which stands in for the outside checker's own load. Run so by hand, it failed 4.1 with a wait of 151 s. At the scenario's own 70, with no checker, it passed. It is not part of CI.
