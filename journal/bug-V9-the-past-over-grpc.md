# V9. While catching up, gRPC and REST refused past heights and committed transactions

The gate stood before every gRPC method. RPC and gRPC now share one, `admitQuery`, which lets in a call that names a height that the node has, and the methods that read only what is final.
A simulation ignores the height that it names, so it stays gated. By `abci_query` it used to get past the gate in that way, and no longer does. The test is `TestANodeThatIsCatchingUpServesThePastOverGRPCToo`.

A review found that the SDK's `ABCIQuery`, whose height is in the request and not in a header, was still refused. Over gRPC, and REST where that goes through it, it is now judged by its own path and height.
