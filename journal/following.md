# Following another chain's validators

**The problem.** To take another chain's validators, that chain had to run Interchain Security, and the Cosmos Hub has removed it. What any chain does offer is a light client: its headers name its validators, and prove its staking store.
The source `follow` needs nothing more. None of that chain's stake is at risk, and [the guide](../docs/guides/follow.md) and every drafted proposal say so, even one whose summary the team has replaced.

## Proofs

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The set | The whole list, against the header's `NextValidatorsHash` | Staking's store cannot show completeness, and can differ from who signs. |
| Keys of unknown types | Each stays the bytes that the header's hash covers | CometBFT's `ValidatorSet.Hash` needs this chain's release to know the type, so one new key there would stop all proofs. |
| Opting in | A tag in the validator's `details`, and one ICS-23 proof | Its consensus key there can sign only votes and proposals. An offline signature needs every account type. A transfer's memo needs middleware, and still the staking proof. |
| A header's age | Under the delay, or a minute, for opt-ins too | The design allowed opt-ins `max_silence`. Anyone could then prove a tag that its operator had withdrawn 23 hours before. |
| Replays | One rising `min_height`, and an entry that opts out or lapses is deleted | The design kept an entry for each operator for good. Applying a set would then have walked all that there had ever been. Listings and bindings are kept for good, and no block walks them. |
| Where it is stored | In x/changeover's store | A store of its own needs a store upgrade of every chain that has the module. |

These traps were found while building, and each has a test:

- With two tags in the details, anyone could switch between them, and restart the wait for ever. A new listing is refused while the old tag is there.
- A client that governance recovers still has its forged headers. Only headers from after the recovery count.
- A forged opt-in could bind a thief's key to an honest operator, be discarded, and still get that operator barred when the key signs twice elsewhere. An operator answers only for keys that have counted.
- At `min_validators`, a validator that changes its key on the provider would be stuck: the set alone leaves too few, and so does its entry alone. They are tried together.
- A halt of *this* chain is no time to report a forgery, so the delay is also ten blocks. A header from the future cannot be refuted before its time, so its delay begins then.

Anyone can also create a client from validators of their own, bring it to true headers, and later forge from the first. So the doctor compares up to 200 of its headers with the provider's, and its proof specs with the SDK's.

## Seats

`handoff.Seats.Next` has the rules, and `follow.pml` the model.

- **The swap is offered only the ready.** Offering all who opted in would let the gate do the waiting, but it seats the dead, and one of them with a third blocks it. The price is that the source repeats the gate's patience, in two lines.
- **No change lacks a live quorum,** not even a double-signer's removal. The module's hold would apply it after `max_hold`, and stall. Here it waits until the absent have been judged out.
- **A step moves 1/25 of the daily turnover,** not 1/24, since a day that begins with a step ends with one more. A property test tries every commit of each set on a client of every set of the day before.
- **The cap holds at once after a removal.** It looked like a trade against slow movement, and is free: nobody who stays loses share, so no more moves than was removed.
- **Less than a third is unseated in a step, and the last few only if wholly silent.** A commit needs two-thirds, so those who miss half of the blocks can hold nearly two-thirds, and a fast chain would wear its slow members away.
- **Powers add up to 720,720,000.** The first total was a billion. A test then showed two of three equal seats to have a quorum, by rounding.

## Cost, with 180 members

From `TestFollowing180TakesBoundedGasAndWork`, and `BenchmarkABlockOf180` on two cores of a busy machine. Gas is the handler's, without the transaction's size or the client's update.

| | |
|---|---|
| `MsgProveSet` | 7,641 bytes, 381,000 gas |
| `MsgProveOptIn` | 122,000 gas |
| The module's part of a block | 5.4 to 5.5 ms, with pay. An unpaid list of 180 took 2.2 to 3.0. |
| The same, once any operator is barred | 7.7 to 7.8 ms, since each seat's operator is then looked up |

Leaving the seated out of `Candidates` took the last row from 25,500 allocations to 22,700. Its time did not move by more than the noise.
The largest parts of the profile are hashing keys into addresses, reading each voter's payee, and paying.

## What went wrong

"The cap is free" was false in one state. Removals can leave too few seats for the cap, and those then come down by steps. A removal meanwhile applied the cap at once, and moved up to 24% more than it removed.
A test that draws random events showed it. A removal now caps at the largest seat that stays, if that is more.

The new model first seemed to pass: every rule's removal failed, in 146 states each. It had a syntax error, and `check.sh` was running the previous model's program. It now deletes that first.

## What is left

- The old set's proposers choose which heartbeats are in blocks, and so can choose among the opt-ins at the swap, down to `min_opted_in`. Those left out come in by steps.
- A pending plan on the same client shares the proofs, and so the delay, of the plan in power.
- Removals are outside the daily turnover. With the default, a client a day behind is sure to skip only if they took at most a twelfth.
- The tools have one interface for a source in each of `gather`, `doctor` and `propose plan`, and not one for all three, which import each other in that order.
- No bond was built. One held on this chain, or in an interchain account, obeys headers that a third can forge.
