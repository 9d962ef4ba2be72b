package scenario

import "math/rand/v2"

// couriersTable has dice of its own, so that drawing it disturbs no other draw.
func (d *dice) couriersTable(seed int64) {
	if d.real {
		d.printf("\n[couriers]\nrescue = %t\n", rand.New(rand.NewPCG(uint64(seed), 0x7265)).IntN(2) == 0)
	}
}
