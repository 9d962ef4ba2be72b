# S7. One query read a whole store into memory

**Found by** the internal test of inputs, January 2027 (inputs/4).

**How it showed.** `/store/records/subspace` of 589 MB took 3,165 MB, and held up blocks for 7 s. It now takes the node to 101 MB, and the longest wait for a 1 s block is 1.1 s.

**Cause.** That query has no pages and no gas.

**Fix.** It fails above 8 MB. Both stores use the one function, `multistore.Subspace`. It still runs under its lock, which the bound makes brief.

**Tests.** `TestAPrefixWithTooMuchUnderItIsRefused`, for each store. Both fail at d4857e1e.

**Cost.** A client that read more than 8 MB at once must ask for longer prefixes.
