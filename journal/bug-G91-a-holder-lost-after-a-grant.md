# G91. A standby cannot tell its holder's signer after a proposal or a grant (open)

Found by reading, while mending [G88](bug-G88-a-signer-that-restarts.md).

**How it shows.** A needed holder is lost after its remote signer gave a proposal, a warrant or a heartbeat grant, and before its next vote. The standby on that signer needs the override.

**Cause.** A signer shows only its last position. Only a vote there is sure to be the holder's.

**What was tried.** To count any refusal was weighed for [G49](bug-G49-a-twin-in-step.md). A signer that two standbys share, and the holder does not, has the other's warrant at the same position, and refuses in the same words. To sign there is a double-sign, so the standby waits.
A later round's proposal is no better, since a warrant can take its place.

**Fixed for a first round's proposal,** which one of 60 seeds of [the model](signing-model.md)'s kind `replaced` met. Nothing stands in for that one, so `conflicting data` there counts as a vote does. `TestAStandbySignsInAStallOnlyIfItsSignerHasTheHoldersVotes` has both cases.

**Test.** `TestAStandbyTakesOverThoughTheHoldersLastSignatureWasAGrant` is marked.
