# S14. `genesis validate` refuses the export of a chain that holds a voucher

Found by an earlier internal review, as part of K4-27, and shown in January 2027 (known/K4-27-validate-refuses-a-voucher).
The cause is that ibc-go's `SetDenomMetadata` writes a first unit that x/bank's validation refuses.
Open: not yet tried. `TestTheExportOfAChainThatHoldsAVoucherIsValid` is marked.
