package audit

import (
	"strings"
	"testing"
	"time"

	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// checkOnce makes one check of a run whose results a test has changed, which no header would let a record do.
func checkOnce(run *history.Run, check func(*auditor)) *Check {
	a := newAuditor(run, nil)
	a.check = &Check{}
	check(a)
	return a.check
}

func TestAPaymentThatFailsInItsBlockDoesNotPass(t *testing.T) {
	s := newSpecimen(t)
	s.truth = must(s.build())
	payment, _ := s.payment()
	payment.Code = 5
	require.Equal(t, 1, checkOnce(s.truth, (*auditor).paymentsSucceed).Failures)
}

func TestATransferMayFailOnlyIfItIsLate(t *testing.T) {
	s := newSpecimen(t)
	s.truth = must(s.build())
	sent := s.transfer().Sent
	s.truth.Payment(sent.Tx).Code = 5
	require.Equal(t, 1, checkOnce(s.truth, (*auditor).paymentsSucceed).Failures)
	sent.Body.(*transfer.MsgTransfer).TimeoutTimestamp = uint64(sent.Block.Time.Add(-time.Second).UnixNano())
	require.Zero(t, checkOnce(s.truth, (*auditor).paymentsSucceed).Failures)
}

// Where the sets overlap, a message that depends on the proposer fails in only some blocks.
func TestATeamsOwnMessageMayFailButNotBecauseOfTheHandoff(t *testing.T) {
	for name, c := range map[string]struct {
		fails  func(nth int, afterL bool) bool
		broken bool
	}{
		"always after L":               {func(_ int, afterL bool) bool { return afterL }, true},
		"at times, and only then":      {func(nth int, afterL bool) bool { return afterL && nth%2 == 0 }, true},
		"at times, and then always":    {func(nth int, afterL bool) bool { return afterL || nth%2 == 0 }, true},
		"once, and then nearly always": {func(nth int, afterL bool) bool { return nth == 0 || afterL && nth%10 != 0 }, true},
		"at times, all along":          {func(nth int, _ bool) bool { return nth%2 == 0 }, false},
		"seldom, after L":              {func(nth int, afterL bool) bool { return afterL && nth%20 == 0 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			s.truth = must(s.build())
			for nth, payment := range s.truth.Payments {
				payment.Kind, payment.Message, payment.Code = record.Payment, "/team.Msg", 0
				if c.fails(nth, payment.Height > s.handoff().Height) {
					payment.Code = 5
				}
			}
			check := checkOnce(s.truth, (*auditor).paymentsSucceed)
			require.Equal(t, c.broken, check.Failures > 0)
			require.Equal(t, !c.broken, strings.Contains(check.Caveat, "/team.Msg"))
		})
	}
}

func TestARejectedTransferIsNotCarried(t *testing.T) {
	s := newSpecimen(t)
	s.truth = must(s.build())
	for _, packet := range s.truth.Packets {
		for _, receipt := range packet.Receipts {
			receipt.Rejected = packet.To == s.main() && receipt.Block.Height > s.handoff().Height
		}
	}
	require.Positive(t, checkOnce(s.truth, (*auditor).linksCarryPackets).Failures)
	require.Positive(t, checkOnce(s.truth, (*auditor).transfersAreDelivered).Failures)
}
