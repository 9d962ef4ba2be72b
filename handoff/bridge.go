package handoff

const (
	// whole is the total power, in the units to which shares are rounded.
	whole = 1_000_000_000
	// bridgeDrift is how much of the voting power may move between two bridges. Any two sets between them then differ by under twice that.
	// So a client with a trust level of a third can always skip to the next bridge, and one with two-thirds can if 77% signed it.
	bridgeDrift = whole / 20
)

// NeedsBridge reports whether a set has drifted so far from an earlier one that the header which announces it should be kept for
// light clients. Drift is the sum of the shares of the total power that the earlier set's members have lost.
func NeedsBridge(earlier, next Set) bool {
	before, after := earlier.Total(), next.Total()
	if before == 0 || after == 0 {
		return false
	}
	var lost int64
	for _, m := range earlier {
		now, _ := next.Find(m.Address)
		lost += max(0, Fraction{Numerator: m.Power, Denominator: before}.Of(whole)-Fraction{Numerator: now.Power, Denominator: after}.Of(whole))
	}
	return lost >= bridgeDrift
}
