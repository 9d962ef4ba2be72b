# B160. A validator whose pulses have ended loses every turn (open)

**Found by** an internal review of 0.4.0, on real nodes.

**How it shows.** A validator that goes back to the stock `start` loses each of its turns to propose, until the others restart. It voted throughout, and got none of 15 turns.

**Cause.** `Rounds.outruns` goes by the height in a validator's last pulse, however old that is.

**Not fixed,** and nothing was tried yet. Go by a pulse only until it lapses, or a vote shows a later height.

**Test.** `TestAProposerWhosePulsesHaveEndedIsWaitedFor` is marked as expected to fail.
