# S14. `genesis validate` refuses the export of a chain that holds a voucher

Found by an earlier internal review, as part of K4-27, and shown in January 2027 (known/K4-27-validate-refuses-a-voucher).

**Cause.** ibc-go's `SetDenomMetadata` writes one unit, named after the coin on its own chain. x/bank's validation wants that to be the base, and a unit for the display. Nothing else in x/bank minds, so the export starts.

**Fix.** `node.WithVouchers` wraps the modules that a daemon gives to the SDK's genesis commands. It leaves out of the check any description with one unit whose base is the hash of its display. The example daemons with IBC use it.
Mending the export was rejected: a restart would then change what wallets are told of a coin.

**Test.** `TestTheExportOfAChainThatHoldsAVoucherIsValid` fails without the wrapper.

**Cost.** A chain's own daemon builds that command itself, so it must add the call.

A review thought that the test applied the wrapper itself. It runs the daemon's own command, and failed when the call was taken out of that.
