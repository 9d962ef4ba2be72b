# Executing a payment

**Problem.** One thread executes a block, and may spend 667 µs on a payment if it does nothing else, on machines
that may be half as fast as this one. `bench/execute` (in commit 52c7aee; stock IAVL in memory, four threads, a busy machine) gave 449 µs, and
its profile put nearly half in the signature, which had been checked once already.

| Change | On the executing thread |
|---|---|
| Signatures are remembered, or else checked ahead on other cores, by libsecp256k1 | About 205 µs less |
| Transactions are decoded there too, once where the SDK does it twice | About 25 µs less |
| Accounts are read without reflection | About 15 µs less |
| A block is executed while it is voted on | Hides the rest behind two rounds of gossip |

The first three are read from profiles. The whole, alternately:

| µs a payment, load average 40, no signature known beforehand | Wall | CPU |
|---|---|---|
| Stock | 599, 595, 506 | 698, 716, 658 |
| With `quick` | 290, 266, 262 | 500, 464, 456 |

Both include about 60 µs of IAVL. On a loaded node with the chunked store, execution is about 210 µs.

What is left is flat: the bank's two transfers, nine reads of one account, and allocation.

## Choices

- **Telling the SDK that signatures are good also turns off its check that a key matches its address.** The shortcut
  makes that check itself. Without it anyone could have set their own key on a fresh account; a test tries.
- **libsecp256k1 only ever says yes.** On any doubt the SDK checks again, so every error and its gas are the SDK's.
  [We had thought](fitting-on-one-machine.md) it could not be linked, because go-ethereum brings the same symbols. So it is
  go-ethereum's copy that we call.
- **No cache of decoded transactions** between the pool and the block. A handler may change its message, and a block may be
  executed twice. Decoding again costs 35 µs on another core, and cannot fork a chain.
- **The audit's replay runs without any of this,** so check 1.9 tests it in every rehearsal.
- **Events are kept.** Storing and publishing them is about 4% of a loaded node, and wallets read them. Encoding them for
  `/block_results` was far more, 110 ms for each reader of each block, so readers now share one encoding.
- **A heartbeat** read every validator's stake, in its check and in its block, and a whole set sends one in each block of a
  roll call. It now does so only for a validator that is not in the planned set.
