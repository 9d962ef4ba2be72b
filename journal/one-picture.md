# One picture, for status, doctor, the page and the metrics

**Problem.** Four tools must say who is ready and what holds the gate, for three sources and any number of handoffs. Written
apart they would each branch on phase and source, and would disagree.

**Decision.** `overview.Picture` is drawn by one pure function from the module's `Status`. Everything else reads it: the
terminal, the doctor's rules, the page and, inside a node, Prometheus. Only the hub has rules of its own. Adding the staking
and list sources took two entries in one table of `propose plan`, and no change to status or the page.

| Question | Options | Chosen, and why |
|---|---|---|
| Which links are there? | Those in the courier's file; those on the chain | The chain's open connections. The link that breaks is the one that nobody listed. |
| Will this proposal pass? | Simulate it; apply the doctor's rules to the draft | The rules. Governance does not run a proposal's messages until the vote is over, so a simulation accepts a plan that will fail. |
| Which consumer? | The only one under this chain's id; always ask | Ask. Registration is open to all, so the only one may be a stranger's. |
| How does a node serve metrics? | Register with CometBFT's server; serve that address ourselves | Ourselves. CometBFT starts only once the state is there, so the whole download would have gone unseen. |
| How does a plot stay small? | Average or sample; keep each stretch's lowest and highest | The extremes. The number that matters is the slowest payment, and either of the others erases it. A series has at most 1,200 points. |
| What does the page cost a rehearsal? | Ask everything always; ask links and nodes only while a browser looks | The second. Unwatched, it asks three questions a second, however many nodes there are. |

**What it cannot know.** How far a node has synced is not on the chain, so nodes must be named. A real chain's payment waits are
known only to its wallets: the page times the head of one mempool instead, and says so. Peers are told to be old validators by
moniker alone. A connection that is checked from both ends, against the hub's real header, could still rest on a client that was
created with a false set and then steered onto the true chain; only knowing its history rules that out.

**A plot that hid its own point.** The browser test failed once, waiting for colour in a plot. The mempool's head is timed to the second, so on a
steady chain the typical wait equals the slowest, and the grey line lay exactly over the blue. Any one slow payment made the test pass, which is why
it had. A page of level lines failed every time; the line that matters is now drawn last.
