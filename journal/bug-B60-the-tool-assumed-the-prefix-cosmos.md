# B60. `--add`, `--drop` and `--power` failed unless addresses began with `cosmos`

**How it showed.** An internal review ran them on wasmd. Each exited with `invalid Bech32 prefix; expected cosmos, got wasm`, and blamed a member's payee.

**Cause.** The module's types read payees by the SDK's prefix, which is global to the process. The tool set it only as it validated the finished message, and changes to a list are tried before that.

**Fix.** `doctor.ReadLists`, by which every command comes by a list, first sets the prefix to that of the chain's authority. `gather.UsePrefixOf` is now the only place that sets it. We searched the tool for other uses of the SDK's address types: the rest decode any prefix, or ask the chain for its own.

A courier also took `cosmos` unless its file said otherwise, and the guide's file does not. `name-clients` now writes the prefix on which a chain's endpoints agree. The courier cannot ask as it starts, since it must start while they are down.

**What else was weighed.** To set it where the tool dials would fail on a node that answers no queries, which `status` must survive. To let `ListTerms.Validate` take any prefix would let a listing with another chain's payee through to a vote.

**Cost.** One more query.

**Tests.** `TestAListIsChangedOnAChainWithAPrefixOfItsOwn` and `TestNamingClientsGivesACourierEachChainsPrefix` failed before.
