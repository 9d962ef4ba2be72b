package audit

import (
	"maps"
	"math"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// paymentsSucceed keeps a chain from meeting the bound with blocks of failures. The load's payments are valid as they are made.
func (a *auditor) paymentsSucceed() {
	own := map[string][]*history.Payment{}
	for _, payment := range a.AllPayments() {
		switch {
		case payment.Chain != a.Main || payment.Height == 0:
		case isATeamsOwn(payment):
			own[payment.Message] = append(own[payment.Message], payment)
		case payment.Code != abci.CodeTypeOK && !a.couldNotBeSent(payment):
			a.failf("%s is valid, and failed in block %d with code %d", payment, payment.Height, payment.Code)
		}
	}
	for _, message := range slices.Sorted(maps.Keys(own)) {
		a.ownMessageStillWorks(message, own[message])
	}
}

func isATeamsOwn(payment *history.Payment) bool {
	return payment.Kind == record.Payment && payment.Message != "" && payment.Message != "/cosmos.bank.v1beta1.MsgSend"
}

// ownMessageStillWorks allows for a team's message failing for reasons of its own, but not for a handoff being the reason.
func (a *auditor) ownMessageStillWorks(message string, payments []*history.Payment) {
	const telling, unlikely = 3, 1e-4 // fewer failures, or likelier ones, may be chance
	count := func(after, upTo int64) (succeeded, failed int) {
		for _, payment := range payments {
			switch {
			case payment.Height <= after || payment.Height > upTo:
			case payment.Code == abci.CodeTypeOK:
				succeeded++
			default:
				failed++
			}
		}
		return succeeded, failed
	}
	for _, leg := range a.Handoffs() {
		before, failedBefore := count(0, leg.Handoff.Height)
		succeeded, failed := count(leg.Handoff.Height, leg.Until)
		after := succeeded + failed
		ceased := succeeded == 0 && failed >= telling
		all := before + failedBefore + after
		worsened := chanceOfAtLeast(failed, failedBefore+failed, after, all) < unlikely
		if before > 0 && (ceased || worsened) {
			a.failf("%s succeeded up to L = %d, and %d of %d failed after it", message, leg.Handoff.Height, failed, after)
			return
		}
	}
	if _, failed := count(0, a.Main.Tip()); failed > 0 {
		a.caveatf("%d of %s failed in their block, and the audit cannot tell whether they should have.", failed, message)
	}
}

// chanceOfAtLeast is how often so many of the failures would be among the later messages, if they fell on all messages alike.
func chanceOfAtLeast(least, failures, later, all int) (chance float64) {
	for k := least; k <= min(failures, later); k++ {
		chance += math.Exp(logChoose(later, k) + logChoose(all-later, failures-k) - logChoose(all, failures))
	}
	return chance
}

func logChoose(n, k int) float64 {
	logFactorial := func(n int) float64 {
		log, _ := math.Lgamma(float64(n + 1))
		return log
	}
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}

// couldNotBeSent reports whether IBC itself had to refuse a payment's packet: it was late, or its channel or client was dead.
func (a *auditor) couldNotBeSent(payment *history.Payment) bool {
	block := a.Main.Block(payment.Height)
	i := slices.IndexFunc(block.Body.Txs, func(tx history.Tx) bool { return slices.Contains(payment.Hashes, tx.Hash) })
	now := a.latestClock(block)
	for _, message := range block.Body.Txs[i].Messages {
		switch msg := message.Body.(type) {
		case *transfer.MsgTransfer:
			channel, deadline := a.Main.Channels[msg.SourceChannel], msg.TimeoutTimestamp
			if channel != nil && channel.IsV2() {
				deadline = history.Nanoseconds(deadline)
			}
			return deadline <= uint64(now.UnixNano()) || channel != nil && a.isDead(channel, block, now)
		case *icacontroller.MsgSendTx:
			return !block.Time.Add(time.Duration(msg.RelativeTimeout)).After(now) || slices.ContainsFunc(a.Main.ChannelList(), func(channel *history.Channel) bool {
				return channel.Connection != nil && channel.Connection.ID == msg.ConnectionId && a.isDead(channel, block, now)
			})
		}
	}
	return false
}

// latestClock is the latest time that a block can have known of: its own, or a counterparty's.
func (a *auditor) latestClock(block *history.Block) time.Time {
	latest := history.Latest(block.Time, block.Seen)
	for _, chain := range a.Chains {
		if tip := chain.Block(chain.TipAt(block.Seen.Add(time.Second))); tip != nil {
			latest = history.Latest(latest, tip.Time)
		}
	}
	return latest
}

func (a *auditor) isDead(channel *history.Channel, block *history.Block, now time.Time) bool {
	return channel.Closed != nil && channel.Closed.Height <= block.Height ||
		slices.ContainsFunc(a.Main.ClientsOf(channel.Peer()), func(client *history.Client) bool { return !client.Expires().After(now) || client.Accused != nil })
}
