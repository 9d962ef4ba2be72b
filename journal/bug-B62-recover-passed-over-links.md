# B62. `recover` took an export whose coins a counterparty had paid out

**How it showed.** An internal review sent coins over a link of IBC v2, and recovered from a node that had fallen behind. The counterparty was named, and the command said nothing of it. The sender had its coins again, and the vouchers too.

**Cause.** The command found v2 links in `counterparty_infos`, from which an export must drop two clients that have the same id. More widely, whatever it could not read was at most a warning.

**Fix.** Every link is either checked or refused.

| Before | Now |
|---|---|
| v2 links came from `counterparty_infos`. | They come from the clients' metadata, which has them all. |
| A link that was opened in the missing blocks is not in the export. | It reads every client of the old id on each named chain. |
| A counterparty's node that was behind showed an old height. | Its last block must be under 30 s old. |
| No node named, no such client, or a client of ours that names no chain: a warning, or nothing. | A refusal, which lists them. |
| A wasm client whose state is not Tendermint's was passed over. | Its height is read. |

**What else was weighed.** Real chains have dead links, and a stranger can open a connection to a false chain, or create a client that claims any height. To refuse with no way out would let either shut the only way back. One flag for all of them would be given by habit, and would hide the live link among the dead. So `--skip-link` names each, and the output warns of each. To tell a false client by its headers fails for a true one that was created in the missing blocks.

**Cost.** One or two queries for each client that a counterparty hosts. A command that left a counterparty out now fails.

**Test.** `TestARecoveryIsRefusedUnlessEveryLinkIsCheckedOrSkipped`.
