package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// clockedRoster is a roster whose probes a test makes by hand.
type clockedRoster struct {
	*roster
	now time.Time
}

// silent stands for a node that does not answer a round of probes.
var silent = health{height: -1}

func newClockedRoster(heights ...int64) *clockedRoster {
	r := &clockedRoster{newRoster(len(heights)), time.Unix(1, 0)}
	r.heights(0, heights...)
	return r
}

func (r *clockedRoster) round(after time.Duration, answers ...health) {
	r.now = r.now.Add(after)
	for node, h := range answers {
		if h != silent {
			h.asked = r.now
			r.report(node, h, r.now)
		}
	}
}

func (r *clockedRoster) heights(after time.Duration, heights ...int64) {
	answers := make([]health, len(heights))
	for i, height := range heights {
		answers[i].height = height
	}
	r.round(after, answers...)
}

func TestThePrimaryStaysWhileItIsOnlyAMomentBehind(t *testing.T) {
	r := newClockedRoster(10, 10, 10)
	for height := int64(20); height < 200; height += 4 {
		r.heights(probeInterval, height-4, height, height)
		require.Equal(t, 0, r.primary)
	}
}

func TestALatePrimaryGivesWayAndDoesNotTakeOverAgain(t *testing.T) {
	r := newClockedRoster(10, 10, 10)
	r.heights(probeInterval, 10, 20, 20)
	r.heights(maxLag, 10, 30, 30)
	require.Equal(t, 1, r.primary)
	r.heights(probeInterval, 31, 31, 31)
	require.Equal(t, 1, r.primary)
}

func TestThePrimaryMayTakeAWhileOverOneBlock(t *testing.T) {
	r := newClockedRoster(10, 10, 10)
	r.heights(probeInterval, 10, 11, 11)
	r.heights(2*maxLag, 10, 11, 11)
	require.Equal(t, 0, r.primary)
	r.heights(maxOneBlockLag, 10, 11, 11)
	require.Equal(t, 1, r.primary)
}

func TestADeadPrimaryGivesWayToTheHighestNode(t *testing.T) {
	r := newClockedRoster(10, 8, 10, 10)
	r.report(0, health{}, r.now)
	require.Equal(t, 2, r.primary)
}

func TestSilenceCountsOnlyIfOthersAnswer(t *testing.T) {
	r := newClockedRoster(10, 10)
	r.round(time.Hour, health{height: 10}, silent)
	require.Equal(t, []grade{fit, unfit}, r.grades)
	r.round(2*maxSilence, silent, health{height: 10})
	require.Equal(t, 1, r.primary)
}

func TestOneFalseHeightMakesNobodyLate(t *testing.T) {
	r := newClockedRoster(10, 10, 10)
	for range 20 {
		r.heights(probeInterval, 10, 10, 1e9)
	}
	require.Equal(t, []grade{fit, fit, fit}, r.grades)
}

func TestInAStallANodeAtTheTipAnswersButOneWithAnOldDiskDoesNot(t *testing.T) {
	r := newClockedRoster(10, 10)
	r.round(time.Minute, health{height: 3}, health{height: 10, catchingUp: true})
	require.Equal(t, 1, r.primary)
	r.report(1, health{}, r.now)
	require.Equal(t, -1, r.primary)
}

func TestANodeWithAllTheHistoryIsPreferred(t *testing.T) {
	r := newClockedRoster(10, 10)
	r.round(probeInterval, health{height: 10, partial: true}, health{height: 10})
	require.Equal(t, 1, r.primary)
}

func TestOtherValidatorsAreOfferedInTurn(t *testing.T) {
	r := newClockedRoster(10, 10, 10, 10)
	validator := health{height: 10, validator: true}
	r.round(probeInterval, validator, health{height: 10}, validator, validator)
	require.ElementsMatch(t, []int{2, 3}, []int{r.another(0), r.another(0)})
}

func FuzzReplies(f *testing.F) {
	f.Add([]byte(`[{"result":{"node_info":{"network":"c"},"sync_info":{"latest_block_height":"7"}}},{"result":{"stage":"ready"}}]`))
	f.Fuzz(func(t *testing.T, body []byte) {
		h := parseHealth(body, "c", time.Unix(1, 0))
		require.Equal(t, h.reachable(), h.height > 0)
		answer := reply{body: body}
		answer.tip()
		answer.lacking()
	})
}
