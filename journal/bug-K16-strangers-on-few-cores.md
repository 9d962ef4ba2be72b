# K16. Strangers overwhelm sentries that are short of cores (open)

**Symptom.** Each scenario with strangers collapses when its 56 processes share four cores. Each run was stopped once that was plain, so none was audited. On eight cores the default volume passes, and the slowest payment waits 19 s.

| Volume | Turnstile | Blocks under attack | Payments |
|---|---|---|---|
| Full | None | Stalls of over 30 s | 2,368 saved of 15,191 |
| Full | By arrival | One every 3 s; 3 of 23 heights lost a round. No new node had started yet | 1,839 seen saved of 7,484; blocks held about a third of the load |
| Default | By address | One every 2 s; once the new nodes had started, 4 of 5 heights lost rounds, with up to 37 s between heights | 4,926 of 12,653; one waited 94 s |

The first two runs were stopped at different stages, so they do not measure what [the turnstile](faults-on-four-cores.md#strangers-at-full-volume) gains.

**Cause.** The strangers take 1.2 to 1.6 of the cores, and a sentry gets 0.15 to 0.45 of one. Go has no priorities, so each step of each vote and payment waits there behind all that strangers have sent.
At full volume a goroutine waited 38 ms for a core, on average; without the turnstile it was 60. The largest part of a sentry's time, 35 to 40%, now goes to reading and decoding peers' messages. HTTP takes a tenth, and accepting connections up to another.

**Not tried.** Making unlisted peers give way too, until they have brought a vote or a block that was new. With peer exchange, honest votes come from such peers, and the lab's honest peers all have private addresses, so no rehearsal would show the harm.

**Test.** `TestSentriesOnFewCoresPassOnVotesAndPaymentsAmongStrangers`, in `lab/e2e` under the tag `slow`, runs both scenarios on four cores, and is expected to fail. Its commands have been run, but not the test itself. `make faults` still has both, unmarked.
