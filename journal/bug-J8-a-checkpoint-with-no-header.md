# J8. One stranger stopped a joiner with a checkpoint that could not be checked

**How it showed.** A stranger claimed a checkpoint whose header no server had. Every attempt chose it again.

**Cause.** That was the one failure for which nobody was struck.

**Fix.** Those who offered it are struck, if the light client still has a tip.

**Test.** `TestAStrangerCannotStopAJoinerWithACheckpointThatCannotBeChecked`. **Cost.** One more question to the light client after such a failure.
