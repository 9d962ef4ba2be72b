package relay

import (
	"errors"
	"maps"
	"slices"
	"time"

	"example.org/changeover/internal/ibcclient"
)

// What a relayer with a budget will let a transaction use. A transfer takes about 100,000 gas, and a header of 180 validators 600,000.
const (
	gasPerHeader  = 1_000_000
	gasPerMsg     = 300_000
	gasForOneMore = 1_500_000 // so that one message may be dear, as a contract's call is
)

// allowance is the most gas that a transaction of so many client updates and packet messages may use.
func allowance(headers, msgs int) uint64 {
	return uint64(headers*gasPerHeader + msgs*gasPerMsg + gasForOneMore)
}

// ErrOverBudget is a [Budget]'s refusal.
var ErrOverBudget = errors.New("the budget does not cover it")

var errTooDear = errors.New("it takes too much gas")

// Budget limits what a relayer pays on one chain. It must be safe for concurrent use.
//
// Each message is charged to its packet's sender, which is the account that sent a transfer, and otherwise the lane.
type Budget interface {
	// Allows reports whether a message of this sender's would be paid for.
	Allows(sender string) bool
	// Spend charges for a transaction before it is signed, or returns [ErrOverBudget]. It is divided equally among the senders, who may repeat.
	Spend(trial ibcclient.Trial, senders []string) error
}

// serves reports whether the relayer would now carry a sender's packets.
func (c *relayer) serves(sender string) bool {
	if c.budget == nil {
		return true
	}
	shunnedUntil, _ := c.shunned.Peek(sender)
	return time.Now().After(shunnedUntil) && c.budget.Allows(sender)
}

func (c *relayer) served(pendingMsgs []pendingMsg) []pendingMsg {
	return leaveOut(pendingMsgs, func(m pendingMsg) bool { return !c.serves(m.sender()) })
}

// charge has the budget, if there is one, pay for a transaction of client updates and these messages.
func (c *relayer) charge(trial ibcclient.Trial, provenMsgs []provenMsg) error {
	if c.budget == nil {
		return nil
	}
	senders := make([]string, len(provenMsgs))
	for i, p := range provenMsgs {
		senders[i] = p.sender()
	}
	if trial.GasUsed > allowance(len(trial.Msgs)-len(senders), len(senders)) {
		return errTooDear
	}
	return c.budget.Spend(trial, senders)
}

// chargeHeaders has the senders of the pending messages share the cost of client updates that must go ahead of them.
func (c *relayer) chargeHeaders(pendingMsgs []pendingMsg) ibcclient.Review {
	return func(trial ibcclient.Trial) error {
		if c.budget == nil {
			return nil
		}
		if trial.GasUsed > allowance(len(trial.Msgs), 0) {
			return errTooDear
		}
		senders := map[string]bool{}
		for _, m := range pendingMsgs {
			senders[m.sender()] = true
		}
		return c.budget.Spend(trial, slices.Sorted(maps.Keys(senders)))
	}
}
