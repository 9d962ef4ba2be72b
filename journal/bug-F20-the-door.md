# F20. One stranger shut a standard node's door to all wallets

**How it showed.** Found by an internal tester of the mempools, at 80a8359. One address, with no account, kept three simulations of half a second and one batch of 100 junk transactions under way. Of 70 good payments from another address, 57 were refused after 8 s.

**Cause.** [K5's fix](bug-K5-few-cores.md) let one request at a time through a door, with its whole batch. Each transaction of that batch then waited for a query, so the junk held the door for 35 to 43 s.

**Fix.** K5's fix is undone, and was never released. Each transaction goes to the back of the line again, and nobody is refused for having waited.

**What was considered.** A batch could give up the door after a while. But if that is short, a busy account goes to the back as before, and nothing is gained. If it is long, a few connections outlast the 8 s of everyone at the same address,
which behind a proxy is everyone. This was reasoned, and not measured.

**Test.** `TestJunkBehindSlowQueriesHoldsUpNoWallet`, in `node`.

**Cost.** K5 is as bad as it was.
