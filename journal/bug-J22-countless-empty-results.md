# J22. An RPC server's answer to a search could take a hundred times its size in memory

**How it showed.** An internal review answered `tx_search` with 3 MB of `{},`, and the client held 328 MB. `admit` let in 128 MB of that. Since [J16](bug-J16-behind-stock-peers.md) a running node
puts such questions to its `rpc_servers`, sixteen at once. The full size was not tried.

**Cause.** `admit` counted values only in the answers to methods that it had a rule for, and had none for those that hold events.

**Fix.** It counts them in every answer, leaving out the commas in strings, which anybody can put in a memo. A search may have 100 results, and a block 524,288. The archive asks each server for one such answer at a time.

**Tests.** `TestAnAnswerOfCountlessEmptyResultsIsRefused`, `TestNoMemoMakesATrueAnswerTooLarge`, `TestAServerIsAskedForOneBulkyAnswerAtATime`.

**Cost.** A true answer of more than four million values is refused. One false answer can still take several hundred megabytes. Packets come from a server one page after another.
