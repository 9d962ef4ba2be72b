# The first working version

Commit `2cfa8ee76922a5975a929722173a2ed503e22111` is the first at which `scenarios/demo.toml` ended `switched` with a clean
audit. Later versions are measured against it. It runs on stock IAVL, stock state sync and the stock mempool.

The first passing run, on a 32-core machine that was several times oversubscribed by other work:

| | |
|---|---|
| From a built tree to the verdict | 2 min 9 s |
| Payments | 3,898 offered and saved; none refused or lost |
| Slowest payment | 1.57 s before the plan, **2.58 s** across the switch |
| From L to L+1 | 1.00 s, against a median gap of 1.03 s |
| Links | 2 of 2 following; the last carried a packet 1.52 s after L+1 |
| 20 MB of state | a quorum ready 19.75 s after the plan, and all after 21.0 s |
| A validator | 0.39 cores, and at most 554 MB |
