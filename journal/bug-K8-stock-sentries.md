# K8. Behind stock nodes, a stall can need an operator

Not fixed. No roll call crosses a stock node. A validator that may have lost a lock there cannot learn who else has, so it waits (`TestAWipedValidatorBehindStockSentriesHelpsToEndAStall`, marked as expected to fail).

Neither cure was built. Calls could travel as transactions, but that is a new kind of transaction that any stranger can send to every chain. Or the guard could go by any dialled stock peer after a longer wait,
but that lets a stranger mislead a restored node into signing twice, and a stall is the lesser harm.
