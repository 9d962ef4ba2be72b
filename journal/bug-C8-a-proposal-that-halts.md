# C8. `propose check` passed a proposal that halts the chain

Of a change of consensus parameters before the plan, only the evidence age was read, so one that set `block.max_gas` to 1 passed. Every field is now compared with the chain's, and any difference but a longer evidence window is a problem.
`TestCheckingAProposalShowsThatItChangesTheBlockLimits` shows it. A proposal that means to change both must now be two, or be passed against the check.
