package scenario

import "math/rand/v2"

// v2Key is for the table of the links. It has dice of its own, so that drawing it disturbs no other draw.
func (d *dice) v2Key(seed int64, links int) {
	if d.real {
		d.printf("v2 = %d\n", rand.New(rand.NewPCG(uint64(seed), 0x7632)).IntN(links+1))
	}
}
