# A hundred handoffs

No route had been longer than eight handoffs. The aim was that one small network changes hands 100 times in a row under load, with a clean audit, and with no
growth in memory or in the time of a switch. [`hundred.toml`](../lab/scenarios/hundred.toml) is that network.

## A leak in CometBFT's `subscribe`

Heap profiles showed contexts piling up under `rpc/core.(*Environment).Subscribe`. That handler makes one for each event that it sends, and defers its
cancellation inside a loop, so all are kept until the subscription ends. That is 450 bytes an event. It has nothing to do with handoffs, and a stock node does the same.
Public addresses already had a `subscribe` of ours, for its budget. Now the operator's own get it too, without the budget.
