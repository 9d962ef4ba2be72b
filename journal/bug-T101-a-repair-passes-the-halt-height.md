# T101. A repair passed `halt-height`

Found by the internal test of the operator's tools, 9 January (operator5/6).

**How it showed.** A node lost `state.db` before its halt, and fetched a state from after it. `export` then gave that state.

**Cause.** Only a skip looked at the setting.

**Fix.** No fetched state from beyond `halt-height` or `halt-time` is installed. The node exits, and `export` refuses.

**Test.** `TestARepairInstallsNoStateFromBeyondTheHaltHeight`.

**Cost.** One download in vain.
