# B149. The feed stayed with an endpoint that lags

Found by an internal review of 0.4.0, by reading, 10 January 2027.

**How it showed.** An endpoint that lags steadily by under a minute would delay the handoff's header by as much.

**Cause.** The feed dialled the endpoints for itself, so it never heard which were proven to be behind.

**Fix.** It shares what is known of each endpoint with the other tasks, and keeps only its preference apart.

**Test.** `TestTheFeedPassesOverAnEndpointThatIsBehind`.

**Cost.** An endpoint that another task has benched is passed over by the feed too.
