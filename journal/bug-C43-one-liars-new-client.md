# C43. One liar with a new client can have its own part of the gas for a handoff spent early

Found by an internal tester of [C32's fix](bug-C32-a-false-chains-handoff.md), which caused it.

**How it showed.** A link's `clients` were not named. While the courier ran, a lying endpoint of the chain made a client of its false chain on the linked one, and proved a handoff under that.
One sender then got 31.5 million gas where it had got 12.7, and the real handoff had 68.5 million of 100, and not 87.3. Before C32's fix only the oldest client in use counted, so the liar had to be there before the link.

**Cause.** A proof under any live client opens the part of the endpoint that gave it.

**Why no fix is possible.** Take two chains of one name, Q and H. Q is quiet, and H changes hands. The linked chain has an older client of Q and a younger one of H, each with a connection and packets. Each chain has one of the courier's two endpoints.

| The true chain is | The liar | The courier should |
|---|---|---|
| Q | runs H, and made the younger client | pay nothing beyond the everyday quarter, or it has this bug |
| H | runs Q, and made the older client | pay for the handoff, or one liar has kept all that gas shut |

Every answer that the courier gets is the same in both rows, byte for byte and at the same moment, since a false chain is only a chain that the liar runs. Anyone may make a client at any time, and the liar can copy accounts, balances and traffic.
The courier's file has only the chain's name and the endpoints, of which any one may be the honest one. So it does the same in both rows, whatever it asks or remembers: if it pays any gas in the second, it loses that much in the first.
Only something from outside can tell Q from H, such as a client's id or a header's hash, and that is what `clients` is.
A tester found this sound, but only for a file that names no client of the chain anywhere. One that is named on another link could tell them apart. That was not built: whoever names one can name the rest.

**Which row to lose.** In the first, the liar has its own part spent early, within the day's limit. It could keep that part shut at the real handoff anyway, so the gas that is sure to be there is no less. In the second, there would be none.

| Idea | What came of it |
|---|---|
| Only the oldest client opens a part | Built. This bug's test passes, and C32's fails: a stranger has used the quarter, and the real handoff gets 0 gas where it had over 183 million. |
| Only a client in use opens one | The liar opens a connection to its own chain, as it does in the test. |
| Only a client that was there when the courier started | In the second row the true link may be made, or its client replaced, later than that. In the first, the liar waits for a restart. |
| A part pays only for packets through the client that opened it | The liar sends those from H, and the linked chain's gas goes all the same. |
| Most endpoints decide | One honest endpoint would no longer be enough. |

**What to do.** Name `clients`, and no such client counts.

**Tests.** `TestOneLiarsNewClientOpensNoGasForAHandoff` is the first row, and is expected to fail. `TestOneLiarsOldClientDoesNotShutTheGasForAHandoff` is the second, and passes. They call one function, with no argument that differs, and ask opposite things of its result.

**Closed:** [a courier starts only with named clients](named-clients.md). Both rows' tests pass, each with its true client named.
