# M89. A shed validator that stopped with its heartbeat on its way was seated dead

**Found by** reading, and then by the internal test of the module's latest fixes, 9 January (chain5/5).

**How it showed.** One of 30% started, and was stopped at once. It gave no notice, and its heartbeat seated it. The next clean stop stalled the chain.

**Cause.** The fix for [M70](bug-M70-a-heartbeat-undoes-the-next-stop.md) waited for a heartbeat only if an earlier notice stood.

**Fix.** During a plan, a node with no seat also waits for a heartbeat that would make it count. If that seats it, it gives notice.

**Test.** `TestAStopGivesNoticeForTheSeatThatItsHeartbeatIsAboutToGain`.

**Cost.** Such a stop takes a few blocks, within the old limit. [M90](bug-M90-a-newcomer-gives-no-notice.md) remains.
