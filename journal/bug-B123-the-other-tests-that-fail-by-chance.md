# B123. The other tests that have failed by chance

**Found by** an internal review, which listed them from this journal. [B121](bug-B121-a-deleted-key-in-iavls-cache.md) and [B122](bug-B122-a-handshake-of-one-second.md) have those whose causes were in other people's code.

The runs below had three cores of a machine whose load average was 50 to 190. A pause stops the test's whole process, at random.

## Mended

**`TestABrowserShowsAListsMissedBlocksAndPay` (U76)** compared the validators once, when the dead one had missed eight blocks. Another may have missed more at the handoff. It now waits for the same comparison, which must come true, since every later block needs the other three.
With one of those paused for 25 s after the handoff, and the kill put off until then, it failed its one run before and passed its one run after.

## Reproduced, and not mended

**`TestHeartbeatsGetThroughStockMempoolsThatAreFull` (U73)** passed 9 runs of 9 on the three cores. It failed 4 of 4 when all four shared one core with other tests, and no handoff came in two minutes. Its nodes' logs were empty, so we did not confirm that the heir had fallen behind, as it did [under the race detector](the-long-checks-for-0.4.0.md#what-the-race-detector-found).
A heartbeat lives 3 s there, by the blocks' time, which is the clock's. We found no way to take speed out of that but a longer life or a slower flood, and either would ease the test. The race detector was not run on it, nor on U73's other tests.

## Not reproduced

| Test | Runs | Failures | |
|---|---|---|---|
| `TestAFixedWalletSendsOnceAndMovesOnlyWhenItsNodeIsGone` (H8a) | 120, with pauses of up to 2 s | 0 | **The cause is still not known.** Four more runs died with no output as the shell that had started them ended, probably of SIGHUP while paused. |
| `TestAQuorumThatLosesItsLogsInALaterRoundFindsThatAgain` (H9) | 80, 16 at once, with pauses of up to 3 s | 0 | **The cause is still not proven.** |
| `TestAPeerThatIsCutOffForHalfAMinuteStillFindsItsNextBlock` (U77) | 12 at once | 0 | The slowest took 59 s. The 75 s that [five runs outlasted](bug-V155-pruned-during-a-short-cut.md) is no limit of the test's, whose waits have two minutes each. |
| `hermes.test.js` (U72) | 1, in CI | 0 | Its last known failure, at 7e967082, came before ac4849d1 kept [Hermes's workers alive](bug-K13-hermes-alone.md). |
| The guides' seven stories (U76) | 1 in CI, and 1 more each | 0 | No node said `catching up`, in the runs whose output we read. Two more runs of stories failed because we had given them 0.4.0's programs. |

## Left in the guides' tests

- A vote must come within 30 s, or 20 s on the democracy consumer, and only some stories propose again. A voting period goes by the clock, and no vote can be cast before it begins.
- A story has ten minutes. The longest of our runs that passed took six.
- Their shell repeats a command that is refused with `catching up`, for as long as the story lasts. If the refusal left the outcome open, that signs anew, and could pay twice. To fail there would fail a correct node on a starved host, and the SDK's command line cannot send the same bytes again.
