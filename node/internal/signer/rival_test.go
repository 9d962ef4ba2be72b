package signer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node passes on only the latest call of each key, and the standby calls as often as the holder does.
// They are two sentries apart, and the chain needs the key. Each phase of their calls is tried, with true clocks and with the standby's ahead.
func TestAStandbysOwnCallsDoNotHideTheHolders(t *testing.T) {
	for name, home := range map[string][]byte{"a clone": thisHome, "another home that takes the key": otherHome} {
		for _, ahead := range []time.Duration{0, 2 * time.Second} {
			for phase := range renewTicks {
				t.Run(fmt.Sprint(name, ", ", ahead, " ahead, in phase ", phase), func(t *testing.T) { standBy(t, home, ahead, phase) })
			}
		}
	}
}

// standBy starts a standby so many ticks after one of the holder's calls. home is the holder's, as the standby sees it.
func standBy(t *testing.T, home []byte, ahead time.Duration, phase int) {
	t.Helper()
	holder, standby := newTenant(t, nil, keyNumber(0)), newTenant(t, home, keyNumber(0))
	holder.take()
	if slices.Equal(home, otherHome) {
		standby.takeKey()
	}
	standby.view.Height, standby.height, standby.view.Now = holder.view.Height, holder.height, holder.view.Now.Add(ahead+time.Millisecond)
	standby.say(present, 1, 2, 3, 4)
	standby.show(Position{standby.height - 1, 0, stepPrecommit})

	line := []*hearing{holder.hearing, newSentry(t, 7, holder.view), newSentry(t, 8, holder.view), standby.hearing}
	said := make([]map[string]bulletin, len(line))
	for tick := range 10 * renewTicks {
		before := slices.Clone(said)
		for i, h := range line {
			if h == standby.hearing && tick < renewTicks+phase {
				h.view.Now = h.view.Now.Add(tickInterval)
				continue
			}
			h.view.Late, h.others = true, map[string]bulletin{}
			for _, peer := range []int{i - 1, i + 1} {
				if peer >= 0 && peer < len(line) {
					h.others[fmt.Sprint(peer)] = before[peer][fmt.Sprint(i)]
				}
			}
			h.pass(1)
			said[i] = h.told
		}
		require.Error(t, standby.vote(), "at tick %d", tick)
	}
	require.ErrorIs(t, standby.vote(), errRivalIsHere)
}

func newSentry(t *testing.T, key int, v view) *hearing {
	h := newHearing(t, Position{})
	h.policy, h.view = policyOf(t, keyNumber(key), Position{}, "peer"), v
	return h
}
