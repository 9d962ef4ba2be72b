# Two cores, again

## The questions

One machine cannot hold fourteen copies of 30 GB, and its kernel can lose no packets on purpose. So these go to 17 machines: one of two cores and 8 GB for each validator, and three of eight cores for the wallets, the hub and the linked chains.

1. Where does the time go on `small-machines.toml` with a varied load, before this round's changes to speed?
2. Does that scenario hold 10 s after them, behind either gateway?
3. Does the chain carry that load on CUBIC, with round trips of 100 ms and one packet in a thousand lost?
