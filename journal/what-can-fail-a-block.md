# What can fail a block, or slow every one

## The problem

One coin halted a consumer ([B1](bug-B1-a-key-rotation-halted-a-consumer.md)), because a block returned an error that a stranger could cause. So we read every path from `BeginBlock`, `EndBlock` and the hooks that they set off. We read SDK 0.53.9 and 0.55.2 where the module calls them, and compared 0.50.11 and 0.54.3 in x/slashing's hooks and count, x/distribution's allocation, and staking's `Slash`. They differ in three things: 0.55 rotates keys, 0.53 and 0.54 may pass the tax to x/protocolpool, and 0.50 ignores an error of `Jail`.

## Errors

| Step | Its error | Can a stranger cause it? | Now |
|---|---|---|---|
| A provider's count | No signing info | **Yes, on 0.55** | It has its own store. |
| x/slashing's count, under staking or a module | No signing info | **By reading, on 0.55,** where staking's hooks are not wired to x/slashing, as on a former consumer: a rotated key gets no info | A missing info is started. |
| x/slashing's slash and jailing, under staking | Any from staking or its hooks | Only a short pool is known, which takes a vote | Any error is logged, and that block's count is dropped. |
| x/distribution's allocation, under staking, a list or a followed chain | The bank refuses a coin | **Yes, on every SDK,** with one fee in a token that has a send restriction. An unmodified chain halts too. | The other coins are shared in the same way, and that one stays in the fee collector. |
| Passing the tax to x/protocolpool | The same | **By reading, on 0.53 and 0.54** | That coin stays in the pool. |
| x/distribution and x/slashing | A signer that staking has forgotten, or knows by another key | Yes, in a hold | Such votes were already left out, or renamed. |
| The payroll, a provider's shares, the treasury, an overlap's pay, the bonus | The bank refuses a coin or a payee; a vesting account at a known address | Yes | Each was already tried apart, and passed over. |
| Punishing an offence | Any, or a panic | Yes | It was already caught, and tried again. |
| Sending to a provider, closing its channel, a module's `Retire` | Any from IBC | Yes, by letting a client expire | Already caught. |
| A provider's parameters | A zero interval, a bad share or name | The consumer's owner can | They are checked before they are stored. |
| An offer | Empty, too much power, a key twice, a refused type of key | Yes | The last set stays, with the alarm. One refused key no longer holds a provider's set (B13). |
| Following the priorities | CometBFT's arithmetic refuses the update | No: the set was checked | The counterweight's key can be staked by anyone, but it is merged, and never named twice. |
| Rotations and resignations on a list, a queued plan | A refusal | Yes | It drops the request. A queued plan was checked when it passed. |
| A followed chain's proofs | A missing provider, pace or listing | No: each is written with what names it, and listings stay for good | |
| A source that the program lacks, or a later version's state | | No | The program refuses to start. |
| Reading or decoding the store | | No | It still fails the block. To go on would turn damage on one disk into a wrong app hash. |
| The adopter's own modules, `Current`, `Liability`, and wrapped stock modules | Any | That depends on them | They fail the block, as without the module. |
| Staking's own `EndBlock` and hooks | Any but a short pool | As on an unmodified chain | Unchanged |

We weighed one catch around the whole of `HandleLastCommit`, for panics too. It would hide a damaged disk in every block, and one stuck coin would then stop all pay and all counting for good. So each known cause is dealt with where it arises. Overflows within x/distribution's own arithmetic are as on an unmodified chain.

## Work

| What a stranger can add | Did a block read it all? | Now |
|---|---|---|
| Validators with no power | Under a provider, and on a list while a rotation waited | Only the bonded are read (B2). |
| Profiles and resignations, by a followed chain's operator | Yes, several times | The keys concerned are looked up, and waiting resignations have an index (B3). |
| Offenders, for a bonded coin each | Outside staking, and in an overlap | The same (B3). A key's first offence still reads x/evidence's records once. |
| Offences that could not be punished | One in each block | |
| Heartbeats, notices, leases, opt-ins | Only those of awaited keys, or of the followed chain's active set | |
| Kinds of coin, as fees | Yes, as x/distribution does | The payroll's records have at most 32. Coins sent to a provider's rewards account become fees once, when the chain leaves. |

x/gov's tally still walks staking's index by power, as on an unmodified chain.
