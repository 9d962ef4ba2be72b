package audit

import (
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

func TestATeamsOwnMessageMayFailButNotAlwaysAfterL(t *testing.T) {
	s := newSpecimen(t)
	s.truth = must(s.build())
	spared, _ := s.payment()
	for _, payment := range s.truth.Payments {
		if payment.Kind == record.Payment {
			if payment.Message = "/team.Msg"; payment.Height > s.handoff().Height {
				payment.Code = 5
			}
		}
	}
	require.Equal(t, 1, checkOnce(s.truth, (*auditor).paymentsSucceed).Failures)
	spared.Code = 0
	check := checkOnce(s.truth, (*auditor).paymentsSucceed)
	require.Zero(t, check.Failures)
	require.Contains(t, check.Caveat, "/team.Msg")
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
