# J20. Small departures from a stock node

- gRPC and REST refused a transaction above about 750 KB, because they reach the mempool through the RPC. `max_body_bytes` no longer applies to calls from within the process (`TestTheSDKsServicesCanBroadcastAnyTransactionThatTheMempoolTakes`).
- gRPC refused a query at a given height while the node caught up. That is [V9](bug-V9-the-past-over-grpc.md) (`TestAQueryAtAGivenHeightIsAnsweredOverGRPCWhileTheNodeIsCatchingUp`).
- `grpc_laddr` under `[rpc]` was silently not served. A node that has it set now refuses to start, and says what to use (`TestANodeRefusesToListenWhereItWouldNotServe`).
