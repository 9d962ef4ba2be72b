# B144. An honest, slow spare made transfers expire

Found by an internal review of 0.4.0 (links-7), 10 January 2027.

**How it showed.** With a second endpoint that took 9 s over each answer, ten of 16 transfers waited 41 to 63 s, and one expired.

**Cause.** Only an endpoint that took 10 s was benched. A slower answer than that was harmless, and a quicker one held up every pass for its whole turn.

**Fix.** Passes go round an endpoint that has lately taken 1.5 s, and a second relayer takes its turns, in case it is the only honest one. The feed leaves an endpoint after a slow poll. [The design](turns-among-endpoints.md) has the options and the costs.

**Tests.** `TestRescueDoesNotWaitForSlowEndpoints` and `TestOnlyPromptRequestsPassOverASlowEndpoint`. `TestASlowEndpointIsHeardBesideAQuickLiar` passed before too, and guards what a simpler fix would have broken.
