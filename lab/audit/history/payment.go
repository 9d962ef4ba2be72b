package history

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
)

// Punctual is the most that a client may itself add to a payment's wait, and not be late.
const Punctual = 250 * time.Millisecond

// A Payment is a transaction that a client meant to get saved, under all the signatures it was given.
type Payment struct {
	Chain      *Chain
	Kind       record.TxKind
	Message    string // on a team's own chain: the type of its message
	Fixed      bool   // its wallet sent it once, to one node
	Hashes     []record.Hash
	Due        time.Time
	Saved      time.Time // when a client saw it in a block that really has it, or Never
	Height     int64     // of that block
	Code       uint32
	Accepted   bool          // some node took it
	Refused    bool          // some live, caught-up node turned it away
	Deferred   bool          // some node that was behind, or cut off, told the client to send it again
	Unanswered bool          // some attempt reached no node, or got no answer
	GivenUpOn  []record.Hash // those of its hashes that were refused as final
}

func (p *Payment) String() string {
	return fmt.Sprintf("transaction %X on %s", p.Hashes[0][:6], p.Chain.ID)
}

// An Inclusion is a transaction's place in a verified block.
type Inclusion struct {
	Height int64
	Code   uint32
}

// sentTx is what the record says of one signing of a payment.
type sentTx struct {
	chain    string
	tx       *record.Tx // without its bytes
	message  string
	replies  [record.RefusedFinal + 1]bool
	deferred bool
	sendings Sendings
	payment  *Payment
	included []Inclusion
}

func (r *Run) sentTx(hash record.Hash) *sentTx {
	if r.sent[hash] == nil {
		r.sent[hash] = &sentTx{}
	}
	return r.sent[hash]
}

func (r *Run) addTx(hash record.Hash, message string, e record.Entry) {
	sent := r.sentTx(hash)
	sent.message = message
	sent.chain, sent.tx = e.Chain, &record.Tx{Kind: e.Tx.Kind, Due: e.Tx.Due, Replaces: e.Tx.Replaces, Fixed: e.Tx.Fixed}
}

func (r *Run) addAttempt(e record.Entry) {
	reply := e.Attempt.Reply
	r.sentTx(e.Attempt.Tx).sendings.add(e)
	if e.Attempt.Deferred {
		r.sentTx(e.Attempt.Tx).deferred = true
	} else if reply <= record.RefusedFinal {
		r.sentTx(e.Attempt.Tx).replies[reply] = true
	}
	if reply == record.Accepted || reply == record.Duplicate {
		return
	}
	const reasonBytes = 160
	reason := e.Chain + ": " + withoutNumbers(e.Attempt.Log[:min(reasonBytes, len(e.Attempt.Log))])
	if r.Setbacks[reason] == nil {
		r.Setbacks[reason] = &Setback{Reason: reason, Refused: reply != record.NoReply, First: e.At}
	}
	s := r.Setbacks[reason]
	s.Attempts, s.First, s.Last = s.Attempts+1, Earliest(s.First, e.At), Latest(s.Last, e.At)
}

// A Setback is the attempts that failed for one reason, but for the numbers in it.
type Setback struct {
	Reason      string
	Refused     bool
	Attempts    int
	First, Last time.Time
}

// withoutNumbers takes no regular expression, since an overloaded run has millions of setbacks.
func withoutNumbers(text string) string {
	kept := make([]byte, 0, len(text))
	isDigit := func(i int) bool { return i >= 0 && '0' <= text[i] && text[i] <= '9' }
	for i := range len(text) {
		if !isDigit(i) {
			kept = append(kept, text[i])
		} else if !isDigit(i - 1) {
			kept = append(kept, 'N')
		}
	}
	return string(kept)
}

// Inclusions lists where a client's transaction is in its chain's verified blocks.
func (r *Run) Inclusions(hash record.Hash) []Inclusion {
	if sent := r.sent[hash]; sent != nil {
		return sent.included
	}
	return nil
}

// Payment returns the payment that a transaction is a signing of, or nil if no client recorded it.
func (r *Run) Payment(hash record.Hash) *Payment {
	if sent := r.sent[hash]; sent != nil {
		return sent.payment
	}
	return nil
}

func (r *Run) tracePayments() {
	for hash, sent := range r.sent {
		if sent.tx != nil && r.Chain(sent.chain) != nil {
			r.joinPayment(hash, sent)
		}
	}
	for _, payments := range [][]*Payment{r.Payments, r.Fixed} {
		slices.SortFunc(payments, func(a, b *Payment) int {
			return cmp.Or(a.Due.Compare(b.Due), bytes.Compare(a.Hashes[0][:], b.Hashes[0][:]))
		})
	}
	for _, chain := range r.Chains {
		r.findInclusions(chain)
	}
	for _, e := range r.Saved {
		payment, claimed := r.Payment(e.Saved.Tx), Inclusion{e.Saved.Height, e.Saved.Code}
		if payment != nil && payment.Height == 0 && slices.Contains(r.Inclusions(e.Saved.Tx), claimed) {
			payment.Saved, payment.Height, payment.Code = e.At, claimed.Height, claimed.Code
		}
	}
}

// joinPayment files a signing under the first signing of the same payment.
func (r *Run) joinPayment(hash record.Hash, sent *sentTx) {
	first := sent
	// A transaction's hash does not cover Replaces, so a doctored record could loop.
	for hops := 0; hops < len(r.sent); hops++ {
		earlier := r.sent[first.tx.Replaces]
		if earlier == nil || earlier.tx == nil {
			break
		}
		first = earlier
	}
	if first.payment == nil {
		first.payment = &Payment{Chain: r.Chain(sent.chain), Kind: first.tx.Kind, Message: first.message, Fixed: first.tx.Fixed, Due: first.tx.Due, Saved: Never}
		if first.tx.Fixed {
			r.Fixed = append(r.Fixed, first.payment)
		} else {
			r.Payments = append(r.Payments, first.payment)
		}
	}
	payment := first.payment
	sent.payment = payment
	payment.Hashes = append(payment.Hashes, hash)
	payment.Accepted = payment.Accepted || sent.replies[record.Accepted]
	payment.Refused = payment.Refused || sent.replies[record.Refused] || sent.replies[record.RefusedFinal]
	payment.Deferred = payment.Deferred || sent.deferred
	payment.Unanswered = payment.Unanswered || sent.replies[record.NoReply]
	if sent.replies[record.RefusedFinal] {
		payment.GivenUpOn = append(payment.GivenUpOn, hash)
	}
}

func (r *Run) findInclusions(chain *Chain) {
	for _, block := range chain.Blocks {
		if block.Body == nil {
			continue
		}
		for _, tx := range block.Body.Txs {
			if sent := r.sent[tx.Hash]; sent != nil && sent.chain == chain.ID {
				sent.included = append(sent.included, Inclusion{block.Height, tx.Code})
			}
		}
	}
}
