# V37. One address could turn others' codes into `catching up`

Found by an internal tester of the mempools.

**How it showed.** A stranger with 300 connections and no key sent forgeries that named the sequence of a saved transaction of 282 KB. Every other address's refusal then waited 2 s,
and some got the error in place of their code, on both kinds of node. Valid payments were not slowed.

**Cause.** Before it gives a code, a node reads what has used that sequence. Only a few such looks run at once, and they were first come, first served.

**Fix.** They take turns by address, as reads do: the next is that of whoever has had the least time. For that, every broadcast route tells the mempool who is asking.

**What the first fix missed.** Clients of gRPC and REST reach the mempool from within the process, and so counted as one address. Another internal tester flooded REST: a wallet there waited 2 s, and got the error in one call of three.
The SDK passes on a transaction's bytes and drops the call's context. So the node now notes who sent those bytes before the SDK has them, and forgets it with the answer.

**Tests.** `TestOneAddressCannotKeepAnothersRefusalFromBeingLookedInto` fails if all are taken for one address, and `TestAWalletGetsItsCodeByGRPCAndRESTThoughOthersFloodThem` if those of gRPC or of REST are.

**Cost.** A broadcast by REST is decoded twice.

**Limits.** Two addresses that send the very same bytes by gRPC or REST at once may be taken for each other. The SDK's servers still give their connections to whoever comes first.
