# The shape of the laboratory

**Problem.** An internal review of commit 52c7aee found three things. The program that holds a courier's keys linked the code
that lies on purpose. `rehearsal.Network` had 159 methods, three stored contexts and four mutexes, and any method could touch any
field. And some 2,300 lines looked as if a library, or a copy elsewhere in the tree, could replace them.

## Two programs

`rehearse`, `audit` and the rehearsal's actors moved to `changeover-lab`. The old commands had to work as before, so `changeover`
replaces its own process with that program. Running it as a child would have meant forwarding signals and exit codes, and
SIGKILL cannot be forwarded. Help and shell completion are handed over in the same way. A test reads `go list -deps` for the tool.
The last tie to the node was one status call, whose types are now in `internal/nodestatus`.

## The parts of a rehearsal

The parts are packages, so that the compiler keeps each out of the others' state.

| Part | What it owns |
|---|---|
| `cluster` | The roll of machines, their ports, and the contact with the first |
| `programs` | What processes must be told as the run goes: the links, and the header that a new node trusts |
| `fleet` | This machine's processes, their crash traps and their logs of votes |
| `chains` | The clients of the chains, and the links between them |
| `governance`, `stake` | Which plans were approved; the moves of voting power |
| `monitor` | The chain's latest status |
| `share`, `conductor` | One machine's work at each stage; the order of the stages |

All are given one `site`: the scenario, the layout, the folder, the record and the log, which are fixed once the machines have
agreed on who takes part. There are still three contexts, since there are three lifetimes, but each has one owner: the cluster's
contact, the jobs' life, and the share's play. The cost was some 550 more lines, mostly constructors and imports.

## What was replaced

- **Four finished experiments** are deleted: `bench/layout`, `bench/gate`, `bench/transport` and `bench/execute`. Commit 52c7aee has them.
- **Three signers**, in the load, the strangers and the store's benchmark, now use `ibcclient.Tx`. Used as it stood, that was slower,
  since the SDK derives a public key afresh each time it is asked. With `KeepPublicKey` the difference is within the noise.
  A payment's bytes are the same in all three cases.

  | One payment, three runs in turn on a busy machine | µs |
  |---|---|
  | The load's own signer | 43, 39, 42 |
  | `ibcclient.Tx` | 65, 69, 70 |
  | `ibcclient.Tx`, with the public key kept | 43, 43, 35 |

- **The raw JSON-RPC** of the load and of the store's benchmark is one client, `lab/internal/jsonrpc`.

## What was kept

- **The gateway's probes and the websocket listener.** Each sends one fixed request, and has a limit and a parser for replies that
  may be lies. The shared client would save a dozen lines. The strangers send malformed requests on purpose, and `lab/review`
  must share no code with what it judges.
- **The scenario's reader.** We gave go-toml's strict decoder and `TextUnmarshaler` the same mistakes. It stops at the first, and
  speaks of Go's types. Its errors do carry a position, but that is of no use for a key changed by `--set`. The ranges, the choices
  and the defaults that depend on other keys would have stayed as code in any case.

  | Mistake | go-toml | Ours |
  |---|---|---|
  | `validator = 4` | strict mode: fields in the document are missing in the target struct | unknown key chain.validator: did you mean "validators"? |
  | `validators = "4"`, and a bad `block_time` | cannot decode TOML string into struct field … of type int | chain.validators: want an integer, got "4"; and a line for the second |
  | A bad `for` in the second fault | want a duration, got "x" | faults[2].for: want a duration such as "200ms", … |

- **`internal/recent`**, 54 lines on the fast node's path for every transaction. Against golang-lru, with 131,072 keys of 32 bytes,
  an addition and two look-ups took 514, 417 and 447 ns against 767, 572 and 575 ns. Full, it held 21 MB against 25 MB, and it
  remembers twice as many keys then. The library also makes an object for each key, which the collector must follow.
- **`bench/state`**, which the review would fold into scenarios. It confines one node to a budget of cores and memory, which no
  scenario can ask for.

A search for repeated runs of six lines or more in `lab/` found only lists of imports, tables of checks and fields of structures.
