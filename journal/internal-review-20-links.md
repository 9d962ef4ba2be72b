# The twentieth internal review: couriers

It covers [named clients](named-clients.md) and [what a courier shows of its endpoints](courier-endpoints.md). The reviewer wrote neither.

## What broke, and was mended

| Fault | Mend | Test |
|---|---|---|
| Where several pairs are in use, the operator chooses by the channels shown. The report merged all endpoints' words, so one liar could put the users' channel on a stranger's pair and crowd it off the true one, both under "3 of 3 endpoints". | Differing accounts are shown apart, with who gave them. | `TestALiarCannotMoveAChannelToAnotherPairInTheReport` |
| It showed a connection's first four channels by port, so interchain accounts hid the transfer channel. | It shows the oldest. | `TestTheOldestChannelsOfAConnectionAreShown` |
| An edit made while the chains were being asked, which can take minutes, was overwritten. | The file is read again before it is replaced. | `TestAFileThatChangedMeanwhileIsNotOverwritten` |
| A key or mnemonic put in `key_file` itself was printed as a missing file's name. | It is refused, unquoted. | `TestAKeyInPlaceOfItsFileIsNotQuoted` |
| `trust` was taken from a chain's only endpoint, whose word then outranked the named client and any endpoint added later. | It takes two endpoints. With one, no proof is ever needed. | `TestACourierStartsOnlyOnceItsClientsAreNamed` |

The first four tests were seen to fail before. The fifth fault was found by reading. The manual also said that running the command again picks up a link on new clients; it does so only with `--keep`.

## What held, by a run

- **Couriers alone, on real nodes** (`couriers-alone.toml`). No relayer sends, and the couriers wake after the old set has left. It passed three times: on standard nodes, on fast ones, and on standard ones at ee123978. Of 354, 351 and 359 packets none was left pending, and 17 were refunded each time.
  In the second run the couriers' endpoint began at block 30, refused an ordinary search below that, and served a packet sent at 18.
- **A useless `trust`,** of another chain or at a height that no endpoint has, leaves the proof from a named client. One from before a handoff is followed across it.
- **The editor,** on a byte-order mark, UTF-16, mixed line ends, quoted and capitalised keys, escapes, and a heading inside a string. Dotted keys are refused, and the file is left alone.
- **A password and a key in a dead endpoint's address** are in none of the log, `/status` and `/view.json`, with clients named. With none named no courier starts, so that shows nothing.

## `late-links` failed, on shared cores

Its one whole run failed checks 4.1 to 4.3: before the handoff, 125 payments waited over 60 s, and the slowest 70.9 s. All the other checks passed: four of four links followed, a relayer woke 5,024 blocks behind, and none of 1,436 packets was left.
Its 40 processes shared four cores with other tests of nodes, and blocks took 3.6 s. To tell the causes apart, the part under load was run once more at ee123978 with the cores to itself, and stopped there: the slowest payment waited 1.2 s. That points to the crowding, but is no verdict. The scenario has not yet passed whole on this code.

`no-refunds`, at ee123978 on four cores of its own, did not keep up with 200 transactions a second: blocks took up to several seconds, the slowest payment waited 75.9 s, and 282 were refused. That breaks the promise of 60 s. It was not compared with f060093, so the cause is not known.

## By reading only

An expired `trust` takes the same way out as a pruned one. The checkpoint gates nothing but a disputed balance, where a hanging endpoint can now delay the proof by 15 s more.
After a handoff the old keys can forge from a checkpoint before L, which [the assumptions](../docs/trust.md#assumptions) already cover. A liar can have a link pass over one of its clients until another link hears an honest endpoint.
Only a chain's oldest 200,000 clients are read, so a stranger who made that many on both chains before the link opened could hide it.
Not tried: thousands of clients behind a rate limit, and forty links.

## The limits, and the tests that were replaced

The arguments for C23, C28 and C43 are accepted, but the stated limit was too narrow. One liar is enough while no proof can be had; a lapsed `trust` is not reported; and two limits were only in the journal. [All are now stated](../docs/trust.md#limits-of-the-fault-model).

The six deleted tests were of places and shares for unnamed clients. Their replacement is stricter about the promise: 257 older clients, the common budget spent, and none of them paid for. The changed sums are what those who named clients always had.
`TestUpdatesOfAClientThatMayNotSkipHaveALimit` must now spend the last resort too, which is right for a named client. C43's two tests differ only in the name given, which is the cure. Nothing needed restoring.
