# V37. One address could turn others' codes into `catching up`

Found by an internal tester of the mempools.

**How it showed.** A stranger with 300 connections and no key sent forgeries that named the sequence of a saved transaction of 282 KB. Every other address's refusal then waited 2 s,
and some got the error in place of their code, on both kinds of node. Valid payments were not slowed.

**Cause.** Before it gives a code, a node reads what has used that sequence. Only a few such looks run at once, and they were first come, first served.

**Fix.** They take turns by address, as reads do: the next is that of whoever has had the least time. For that, every broadcast route tells the mempool who is asking.

**Test.** `TestOneAddressCannotKeepAnothersRefusalFromBeingLookedInto` fails if all are taken for one address.

**Cost.** None.

**Limits.** Clients of gRPC and REST reach the mempool from within the process, and so count as one address.
