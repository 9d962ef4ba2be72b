# C65. A lagging spare on each chain stopped rescue

Found by the first run of the rehearsal of poor endpoints (`make links`), January 2027. It had been foreseen by reading after [C50](bug-C50-an-endpoint-that-only-answers.md).

**How it showed.** Each chain had a good endpoint and one that was two minutes behind, in opposite orders. The last acknowledgements were not carried in ten minutes. The courier did show `unreachable`.

**Cause.** An endpoint that advances kept its whole turn. Work that was planned on one side was too new for the other side's endpoint. Each failure changed both chains' endpoints together, so the two good ones never met.

**Fix.** An endpoint that is over 30 s and two blocks behind is asked only when the others fail. A liar can claim any height, so that takes a proof: another endpoint's tip must follow, as for a light client, from the laggard's own newest header.
If the laggard is honest the proof is true, and otherwise nothing is lost. It has its turns back as soon as it nears the proven header, unless a later one is proven.
Cutting its turn short, as for a stuck one, was not enough: with stuck and lagging spares the same work took 6 min 18 s, since every stale reading looks like a rival at work.

**Tests.** `TestALinkIsKeptThroughPoorEndpoints` failed before. The two cases now take 2 min 10 s and 2 min 31 s. `TestOnlyAProofThatAnEndpointIsBehindTakesItsTurns` is in CI.

**Cost.** A few calls for each proof. If a chain's only honest endpoint lags by that much, it has one round of turns an hour, so a liar beside it can hold up a header for that long.
