# C15. An endpoint that hangs cost 10 s for every transaction

"Not found", which a new transaction gets first, did not count as an answer, so a benched endpoint was asked each time. It now counts, for transactions and for events. Other errors still do not: the benched endpoint may be the only one that is up.
`TestAnEndpointThatHangsCostsOneWaitAndNotOneForEachTransaction` shows it. What only a benched endpoint has indexed is found up to a minute later.
