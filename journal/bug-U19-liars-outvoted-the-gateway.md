# U19. Liars outvoted the honest nodes behind a gateway

**How it showed.** `rehearse --random 2701067 --set chain.node=fast` failed 2.1, 3.2, 3.8 and 5.5. After the third handoff the gateway took a lying node as its primary and kept it. Relayers and couriers have no other endpoint there: they refused its headers, as they should, and no link moved again.

**Cause.** [The gateway](stable-endpoint.md) benched whichever nodes were in the minority, by heads. Once the second set had left, five nodes remained. Three were liars, with little power, and all told the same lie. So it benched the two honest ones.

**Fix.** A header must hash to the block that the commit beside it names. A node whose header does not is benched and has no vote; the majority decides only among the rest. That needs no third node, so it is now done for two as well. The scenario, the fault and the audit are unchanged.

**Test.** `TestLiarsWhoAgreeDoNotOutvoteAnHonestNode` failed before. The seed passed when it was run again, once.

**Is the test as strict?** The gateway is part of the laboratory, so an internal tester judged that. Its clients now meet forged headers for about a second, also where liars tie or are the majority, which is less than before.
But in the failed run they had no honest endpoint at all, and none could have passed. The tester accepted it as the repair of a wrong test.

**Cost.** One header hashed for each node and second. Signatures are still not checked: no node of a rehearsal forges a commit to match its header, and most would have to, alike, to win the vote.
