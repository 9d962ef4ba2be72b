# B151. The feed's endpoint can leave a handoff out of the history

Open. Found by an internal review of 0.4.0 (the control of links-6), 10 January 2027.

**How it shows.** The feed's endpoint serves true, fresh headers, and omits the handoff from `History`. A client is still taken to the handoff's header, since it cannot skip to the tip. But it gets no `beyond` update until its next refresh, and some relayers cannot go on from there. The courier's own rescue can.

**Cause.** The feed reads the history from the endpoint that gives its headers, and such an endpoint gives it no cause to leave.

**Weighed, and not built.** Reading the history [in turns](turns-among-endpoints.md) would close it. But then any spare could list every change of power as a handoff, and have the budget for updates spent, which today only the feed's endpoint can. A fix should tell a handoff from the header alone.

**Test.** `TestTheFeedFindsAHandoffThatItsEndpointLeavesOut`, which is marked.
