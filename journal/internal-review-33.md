# Internal review 33: the tests, the safety and the manual, after validators got their own messages

The reviewer wrote none of the code that it read: the changes from 76aa2890 to 0faec112. It worked by reading, and ran only single tests. It ran no rehearsal and no guide, and repeated no figure.
It then wrote the three fixes below, which have had no second reader.

## Found

| | What | What became of it |
|---|---|---|
| [V206](bug-V206-recover-overlooked-the-last-block.md) | `recover` could pass an export that lacked a committed block, and refuse the right one. | Fixed. Only stand-ins for nodes were run with the fix; the guides' test has real ones. |
| [M130](bug-M130-a-backdated-edit.md) | A backdated edit got round the rule that protects a newcomer's listing. | Fixed |
| [V207](bug-V207-a-query-gave-way-under-the-lock.md) | A standard node's query waited for turns while it held up a block. | Fixed |
| The guides' row in `costs.tsv` | It was measured with five stories, and there are seven. So CI kept too few cores for them. | Scaled to 720 s of CPU, and not measured |
| The figures | The README gave 8.1 s at full size, from 6fd644ef. [Later runs that collapsed](at-full-size-again.md) were only in the journal. The figures page did not say that the lab's wallets have changed. | Reported |

## Held, by reading

- **The module.** An edit or a resignation needs both keys, and its text has the chain, the purpose, the sender and a time. No replay counts twice. A thief of one key moves nothing.
  The new loops over Go maps give the same result in any order. Profiles, resignations, the queued plan and former signers are exported and imported. No resignation is accepted that would leave no quorum, or no validator. The tally cannot overflow or divide by zero.
- **Checks by precedent** run only in `CheckTx`, verify the signature first, and leave every refusal to the SDK.
- **Batches** only fill a set of signatures that are known to be true, by the same rules as one check. Anything else is checked alone, so a batch can refuse nothing.
- **A prevote that is set aside** counts for nothing, and a forged one displaces no true one. **Passing over a proposer** changes only timing, and only on its own signed pulses.
- **The store.** No cached page points into an encoder that is used again. A version that leaves memory sooner is replayed.
- **A node that is two blocks behind** now says `catching up` for what it does not keep (aed9ad65). It refuses the same transactions, and still gives them no code.
- **`doubtSilences`** heeds only configured peers, and at worst makes a peer fetch the state.
- **The door's shared ages** decide only the order, come only from configured peers, and are bounded. An account is counted by its address too, so a wallet that comes from another address starts afresh.
- **`largeblocks.go`** goes by the block's id, looks each time whether the block is still stored, and keeps no failed read.

Not read: `changeover view`, the dashboard, and the doctor's and `propose`'s new rules.

Two things are by design, and the security model has neither. Resignations do not wait for light clients, so many in a row make a relayer need headers from in between.
And under following, each key that edits or resigns leaves a record for good, which every block reads. One operator can add more by opting in again and again. That was not measured.

## The tests

No promise lost its test. No `knownbug` mark was removed. Those of K5 and K15 are stricter, since they now hold only for lateness. Nine checks of the audit changed only their titles.

| Change | Verdict |
|---|---|
| `TestPeersAreFewAndNear` allows 4 to 22 peers, and no longer 6 to 9. | It is looser, since it describes another network. The bound on hops stays, and `internal/topology` tests the loss of a third. Every scenario with a group of over nine now runs on that network, [as the journal says](the-square-of-the-set.md). |
| The test of the scrub's pacer went with it. | Its successor tests the new rule as exactly. |
| The lab's wallets leave a node that the gateway no longer prefers. | That shortens the slowest wait across a switch, with no gain of the nodes'. [The journal says so](blocks-come-first.md#the-labs-wallets). |
| The guides repeat a command on `catching up`, and a proposal if a vote failed. | No assertion changed, and a proposal that is rejected with every vote cast still fails the test. But they no longer notice a node that refuses for long. An idle chain's RPC nodes were once seen to, for 24 s on a starved machine. Another review found that they really were 5 s behind. A repeated `tx` is signed afresh, so it could pay twice. |
| The hub's story counts a courier's payments by the headers that the client holds, L and perhaps L+1 (0faec112). | It is as strict. The count is still exact, and only the courier can have sent L+1, since the relayer offers the tip, 40 blocks on. The old count of one held only between the two payments. |

These new tests could fail by chance on a starved machine, the likeliest first.

1. **The guides.** A story has ten minutes, and the longest now takes about five. One ran out at a load of 430. Only some of its votes are repeated if they miss their 30 s, and `query wait-tx` has a timeout of its own.
2. **The story "expiring"** needs its client to be updated every 120 s until the first packet has crossed.
3. **`TestABrowserShowsAListsMissedBlocksAndPay`** compares missed blocks and pay once, when the killed validator has missed eight. Another that was slow at the handoff could have missed as many.
4. **`TestAStandardNodeThatCannotKeepUp…`** must hand over a payment in the seconds before its node lags. It passed three runs of three on one crowded core, as did `TestAFollowerCatchesUpWhileItsOnlyPeerExecutesABlock`.

## The manual, as an outsider

Before any code, the reviewer read the README and eleven pages of `docs/`, and took this from them.

1. changeover is a library with which a Cosmos SDK chain swaps its validators for others, with no halt, once over two-thirds of those have shown that they are ready.
2. Each counterparty's light client must then get the old set's last header, from a relayer or a courier.
3. Run the standard node, and the fast one only if that falls behind.
4. The chain stalls if a third goes offline, and during a plan 22% of the stake may be enough to fork it.
5. Listed validators have no stake to lose, and nobody outside has audited it or run a public chain on it.

The third was wrong. [Adopting](../docs/adopting.md#choose-a-kind-of-node), which was not among those pages, says to start with stock nodes. The README names all three kinds, and recommends none.
Nor did those pages say what a resignation does to light clients. That is in [the list's specification](../x/changeover/internal/source/list/README.md#edits-and-resignations).
