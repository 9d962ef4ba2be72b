# C37. One endpoint could hide a client from the questions that were put to another

Found by an internal review, while [C32](bug-C32-a-false-chains-handoff.md) was being fixed. Before a courier seeks a proof, it asks each of a linked chain's endpoints for the clients, so that one honest endpoint is enough.
A liar that answered first could leave the true client out of every one of those lists.

**Cause.** Which chain each client follows was remembered once for all endpoints, even where a question was meant for one alone.

**Fix.** Such a question is answered from what that endpoint has said.

**Test.** `TestAClientThatOneEndpointDeniesIsListedOnAnothersWord` failed before.

**Cost.** Unless `clients` are named, the first proof reads all the linked chain's clients once more through each endpoint, the oldest first.
