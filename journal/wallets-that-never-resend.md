# Wallets that never resend, and reports that do not flatter

The load's wallets resend until a payment is saved, and took no refusal as final. So the report said "0 lost" where accepted payments had vanished, and
the check that a refusal is final could not fail.

## What a simple wallet does about its sequence

A wallet that sends a payment once must still decide which sequence number to use next, when it does not know what became of the last.

| Way | What it would measure |
|---|---|
| Count on, as the busy wallets do | One lost payment makes every later one fail. That measures the wallet. |
| Ask the node before each payment, as CosmJS does | With a payment still in some mempool, two transactions get one number. One is then "accepted but lost" through no node's fault, and the audit would have to excuse it. |
| **One payment at a time, and many wallets** | A number is used again only once its transaction cannot take effect. Every error and loss is then the node's. |

I built only the last. It does not exercise a node's answer to the query for an account; the tests with real CosmJS do that.
On the old nodes, the first run of `orphans.toml` had 165 payments of such wallets that were never saved, and 19 of them had been accepted.

The busy wallets now also take a non-zero code as final, if it answers the first sending of those bytes, and sign the payment anew with the same number.
After a second sending a code proves nothing, since the first node may still hold the transaction.

## Seed 880120

It was thought to sign with account number 0, read from a hub that was restarting. It signed correctly. An SDK node that has committed no block since it
started checks transactions at height 0, takes that for genesis, and wants the number 0 from everybody. `relay` took this for the chain's refusal, so a
courier could have too. It now counts as that endpoint's failure.

## Memory

A run with 15 nodes and 1 GB of state was let begin on a machine of 32 GB, and ran out. The check counted 1.16 GB for a node, while the rehearsal told
each node's collector that it could use 2.45 GB. In a run of two minutes a node reached 1.14 GB, which is how the estimate could look right. Both figures now
take the state's part from one function, and that run is refused. It is still an estimate: the load and the length of a run are not in it.

## The headline

One report gave 38.7 s as the slowest payment across the switch, when the backlog that the switch began reached 143 s after the window had closed. It also said that all links
carried packets within 4.4 s, when one whose relayer slept took 480 s. Each figure was the contract's, and each was labelled as more than it was. The page now leads with the
slowest wait from the switch on and with the slowest of all links, and gives the narrower figures beside them, by their names.

## Their errors in `surge.toml`

In the full runs, about a tenth of these wallets' payments got errors. This is from the record of an earlier run of the same scenario, with 5,308 errors in 52,441 payments.

| Their node | Errors | Could it have done better? |
|---|---|---|
| Was hung, for 50 s, or was then catching up, for 23 s | 5,122 | Not while it was hung. By time, about a third came afterwards, and only a faster return would lessen those: a node catches up before it answers. |
| Had closed its port to leave | 103 | No |
| Left while they waited for their block | 83 | **Yes.** All 83 were committed, and their wallets saw only a closed connection. |

A node that is stopped now follows the chain for up to 3 s, while any broadcast waits. Whoever is left is told that the payment may still take effect. That was tested on two processes, and `surge.toml` was not run again.

Two ways to serve wallets while catching up were rejected. To hold their calls would keep every client that has a second node from going there.
To pass their payments on unchecked would commit them after an error, and a simple wallet would pay again.

Of the 23 s, the node followed by consensus for 6, restarted and applied changesets for 10.5, and ran blocks for 6.5.

## The 14 s in `faults-at-peak`

[A review](internal-review-22.md) saw a payment wait 14.2 s, and kept no record. One run on eight cores, at two-thirds of its rate, gave 14.0 s. **All of it follows the crash of the whole set.** Until then no payment had waited over 1.4 s.

| Seconds | Spent on |
|---|---|
| 3.6 | Every node was down. |
| 1.6 | Starting |
| 6.3 | The signing guard, which listens for 5 s if a persistent peer is missing, and then a lost round. The old set was dead, and still listed. |
| 2.5 | The backlog of a peak |

Nothing was changed. The guard's wait protects against signing twice, and is 1 s once operators have taken the departed out of `persistent_peers`. A node could leave those out by itself, if it could prove that they hold no signature of its key.
