# B142. One lying endpoint kept its turn, and a client expired

Found by an internal review of 0.4.0 (links-1), 10 January 2027.

**How it showed.** The counterparty's second endpoint said that the client was at the tip, and claimed a height that the first lacked. The client missed the handoff and expired, with no risk shown.

**Cause.** Whoever answered became the preferred endpoint of every task, also after an honest refusal. A pass asked for the state at the liar's height, and so gave it the preference back.

**Fix.** [Each task takes its own turns](turns-among-endpoints.md), which has the options and the costs. A client and its host's time are read from one endpoint.

**Tests.** `TestAnEndpointThatAnswersWhatOthersRefuseCannotHideAClient`, `TestAnEndpointIsNotPreferredForAnsweringWhatAnotherRefused` and `TestEveryPairHasAWholeTurnWhateverTheEndpointsAndOtherTasksDo`.
