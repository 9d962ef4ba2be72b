package recent

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMapIsTwoGenerationsOfGosOwn(t *testing.T) {
	for _, size := range []int{1, 2, 31, 32, 1000} {
		m, random := NewMap[int, int](size), rand.New(rand.NewPCG(1, 2))
		newer, older := map[int]int{}, map[int]int{}
		for value := 1; value < 20*size; value++ {
			if len(newer) >= size {
				newer, older = map[int]int{}, newer
			}
			key := random.IntN(4 * size)
			m.Put(key, value)
			newer[key], key = value, random.IntN(4*size)
			got, found := m.Get(key)
			require.Equal(t, max(newer[key], older[key]), got)
			require.Equal(t, got > 0, found)
		}
	}
}
