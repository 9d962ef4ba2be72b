package handoff

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABridgeIsNeededOnceATwentiethOfThePowerHasMoved(t *testing.T) {
	set := func(powers ...int64) Set {
		var members []Member
		for i, power := range powers {
			members = append(members, Member{Address: Address{byte(i)}, Power: power})
		}
		return Set{}.Apply(members)
	}
	earlier := set(50, 41, 5, 4)
	for name, c := range map[string]struct {
		next Set
		want bool
	}{
		"the same":               {earlier, false},
		"the same shares":        {set(50e14, 41e14, 5e14, 4e14), false},
		"a smaller one leaves":   {set(50, 41, 5), false},
		"a twentieth leaves":     {set(50, 41, 0, 4), true},
		"a twentieth is moved":   {set(45, 46, 5, 4), true},
		"a small newcomer":       {set(50, 41, 5, 4, 5), false},
		"a newcomer dilutes all": {set(50, 41, 5, 4, 6), true},
		"nobody":                 {nil, false},
	} {
		require.Equal(t, c.want, NeedsBridge(earlier, c.next), name)
	}
}
