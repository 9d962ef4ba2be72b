package history

import (
	"slices"
	"sort"
	"strings"
	"time"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/lab/audit/record"
)

// Sendings sums up the attempts to broadcast one signed transaction. An overloaded run has too many to keep.
type Sendings struct {
	Count       int
	First, Last time.Time // when it was sent
	Code        uint32    // of the reply to the first
	NoRoom      bool      // was the reply to the first
	Node        string    // that was asked first
	Yes         *Source   // the first reply that accepted it, or nil
}

func (s *Sendings) add(e record.Entry) {
	attempt := e.Attempt
	if s.Count++; s.Count == 1 || attempt.Sent.Before(s.First) {
		s.First, s.Code, s.Node = attempt.Sent, attempt.Code, e.Node
		s.NoRoom = attempt.Code == 0 && strings.Contains(attempt.Log, "has not kept the transaction: the mempool has no room")
	}
	s.Last = Latest(s.Last, attempt.Sent)
	if attempt.Reply == record.Accepted && (s.Yes == nil || e.At.Before(s.Yes.At)) {
		s.Yes = &Source{Node: e.Node, At: e.At}
	}
}

// Sendings tells how a transaction was broadcast.
func (r *Run) Sendings(hash record.Hash) Sendings {
	if sent := r.sent[hash]; sent != nil {
		return sent.sendings
	}
	return Sendings{}
}

// AllPayments lists those of ordinary wallets, and then those of fixed ones.
func (r *Run) AllPayments() []*Payment { return slices.Concat(r.Payments, r.Fixed) }

// Yes returns the first reply that accepted any signing of a payment, or nil.
func (r *Run) Yes(payment *Payment) (first *Source) {
	for _, hash := range payment.Hashes {
		if yes := r.Sendings(hash).Yes; yes != nil && (first == nil || yes.At.Before(first.At)) {
			first = yes
		}
	}
	return first
}

// ResentAfterYes reports whether a wallet sent a payment again when a node had already accepted it.
func (r *Run) ResentAfterYes(payment *Payment) bool {
	yes := r.Yes(payment)
	return yes != nil && slices.ContainsFunc(payment.Hashes, func(hash record.Hash) bool { return r.Sendings(hash).Last.After(yes.At) })
}

// Executed reports whether a verified block ran a payment in its turn, whether or not its wallet noticed.
func (r *Run) Executed(payment *Payment) bool {
	return slices.ContainsFunc(payment.Hashes, func(hash record.Hash) bool {
		return slices.ContainsFunc(r.Inclusions(hash), func(in Inclusion) bool { return in.Code != sdkerrors.ErrWrongSequence.ABCICode() })
	})
}

// Halted reports whether a chain ended unable to save anything, so that what it had accepted is pending and not lost.
func (r *Run) Halted(chain *Chain) bool {
	return !r.HasQuorum(chain, r.End()) || chain == r.Main && r.Stalled()
}

// HeldByStall reports whether what a chain accepted at some time may have been waiting its turn when the chain halted.
// It was not if the chain went on to save a payment that fell due many blocks later.
func (r *Run) HeldByStall(chain *Chain, accepted time.Time) bool {
	const many = 10
	later := chain.SeenAt(chain.TipAt(accepted) + many)
	first := sort.Search(len(r.Payments), func(i int) bool { return r.Payments[i].Due.After(later) })
	return r.Halted(chain) && !slices.ContainsFunc(r.Payments[first:], func(p *Payment) bool { return p.Chain == chain && p.Height != 0 })
}
