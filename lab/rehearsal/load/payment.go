package load

import (
	"fmt"
	"sync"
	"sync/atomic"

	"example.org/changeover/lab/audit/record"
)

// payment is an intent that has its sequence number, on its way into a block.
type payment struct {
	intent
	signer   *signer
	sequence uint64

	savedAt atomic.Int64 // the height of its block, once the client has read that
	bounced atomic.Bool  // a block turned it away, and the wallet has yet to send it again
	refused atomic.Bool  // ever
	queued  atomic.Bool  // ever, for a connection
	late    atomic.Int64 // nanoseconds for which the client itself has kept it from being sent, since it was offered

	mu       sync.Mutex
	signings []*signing // it has given up on all but the last

	delivery delivery // only its wallet's goroutine uses it
}

// signing is a transaction that makes a payment. All of a payment's have one sequence number, so only one can take effect.
type signing struct {
	payment *payment
	bytes   []byte
	hash    record.Hash
	sends   int // guarded by payment.mu
}

// sign makes the payment's next transaction. The caller holds mu, or has the payment to itself.
func (p *payment) sign() (*signing, error) {
	if ready := p.presigned; len(p.signings) == 0 && ready.bytes != nil && ready.sequence == p.sequence {
		p.signings = []*signing{{payment: p, bytes: ready.bytes, hash: ready.hash}}
		return p.signings[0], nil
	}
	memo := p.style.Memo
	if len(p.signings) > 0 {
		memo = fmt.Sprint("attempt ", len(p.signings)+1)
	}
	tx, err := p.signer.sign(p.intent, p.sequence, memo)
	if err != nil {
		return nil, err
	}
	s := &signing{payment: p, bytes: tx, hash: record.HashOf(tx)}
	p.signings = append(p.signings, s)
	return s, nil
}

// toSend returns the transaction that now stands for the payment, and counts it as sent.
func (p *payment) toSend() *signing {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.signings[len(p.signings)-1]
	s.sends++
	return s
}

// giveUpOn takes a refusal with a code as any wallet would: as final. It signs the payment anew, and has
// await look for that before anyone can send it. It reports false for a transaction that has been sent
// more than once, since another node may hold it whatever this one says.
func (p *payment) giveUpOn(refused *signing, await func(*signing)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if refused.sends > 1 {
		return false
	}
	s, err := p.sign()
	if err == nil {
		await(s)
	}
	return err == nil
}

func (p *payment) hashes() (hashes []record.Hash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.signings {
		hashes = append(hashes, s.hash)
	}
	return hashes
}
