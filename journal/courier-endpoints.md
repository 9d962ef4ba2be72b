# What a courier shows of its endpoints, and makes of their answers

Operators' real files and public bug reports were tried on the tools. Each fault was of a kind.

**Addresses served as names.** A key in an address's path, query or password reached the log, `/status`, `/view.json` and errors. Scrubbing the output was rejected: it must know each way in which a key can be quoted. An address now becomes a name where it enters, by `admit.Name`.
Reading on found more: `trust`, the configuration's own error for a bad address, Cobra quoting a flag that its CSV reader refused, a comma in a key making its second half a host, a second RPC client for `--follow`, and rosters.
Two addresses that differ only in their key get their place in the list. A listing's URL that is written out in a roster keeps its path, since voters must see who published it. What a server says in an error of its own is passed on, so one that quotes the key shows it.

**A lasting error was "not yet".** With no index, each transaction was awaited for a minute, in silence. The doctor and the courier now look up a hash at each endpoint. That asks for the very thing that is needed, which `/status` only describes.
`Await` gives up after three blocks, and not at once, or the courier would pay again for work that was still in the mempool.

**Prices were read by this SDK's rule.** It takes `1e-2stake` as 1 `e-2stake`, and panics on `au`. Changing its rule is global to the process, and would loosen the checks on proposals. So prices have a small parser of their own, and never pass through the SDK's constructors.

**A refusal by one node was the chain's.** Once our nodes gave codes only for bytes that can never run, the courier's reading of both kinds of node was checked.

| Answer | Before | Now |
|---|---|---|
| Fee too low, or a full mempool as code 20 | Final | The next endpoint is asked |
| The same, when the bytes are offered again | Reported as "had no effect", though the first node held them | It goes on waiting |
| A wrong sequence, from a node that says `catching up` | Believed | The next endpoint is asked |
| A search that fails for lack of old blocks | The next endpoint, and then the state | The same, and now tested |
