package load

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
)

// A presigned transaction is what a wallet would sign for an order, if it comes to it with that sequence number.
type presigned struct {
	sequence uint64
	bytes    []byte // nil for an order that is signed when it is due
	hash     record.Hash
}

// A lot is this shard's orders of about a second.
type lot []prepared

type prepared struct {
	order
	presigned
}

// presigner signs the schedule ahead of time. A signature costs more than all else that is done for a payment.
//
// Only the load spends from the population, so the schedule fixes its sequence numbers. It does not fix the bytes of a
// packet, which has a deadline, of a call, which goes to a recent contract, or of a fixed wallet's payment.
type presigner struct {
	client    *client
	orders    *schedule
	sequences map[uint64]uint64
	reserve   []lot
}

// newPresigner returns once it has signed for as long as the load is expected to last, on all the machine's cores.
func newPresigner(ctx context.Context, c *client) *presigner {
	p := &presigner{client: c, orders: newSchedule(c.cfg), sequences: map[uint64]uint64{}}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU()))
	for count := 0; count < layout.MostPresigned && p.orders.seconds < c.cfg.Expected.Seconds() && ctx.Err() == nil; {
		next := p.signLot()
		p.reserve, count = append(p.reserve, next), count+len(next)
	}
	return p
}

// supply hands over the reserve. If the load outlasts that, it keeps as far ahead as lots has room.
func (p *presigner) supply(ctx context.Context, lots chan<- lot) {
	defer close(lots)
	for {
		var next lot
		if len(p.reserve) > 0 {
			next, p.reserve[0] = p.reserve[0], nil
			p.reserve = p.reserve[1:]
		} else {
			next = p.signLot()
		}
		select {
		case lots <- next:
		case <-ctx.Done():
			return
		}
	}
}

func (p *presigner) signLot() lot {
	cfg := p.client.cfg
	orders := make(lot, 0, 1+int(cfg.Rate)/cfg.Shards)
	for range 1 + int(cfg.Rate) {
		if o := p.orders.next(); p.client.owns(o) {
			next := prepared{order: o}
			if o.isUsers() {
				next.sequence = p.sequences[o.sender]
				p.sequences[o.sender]++
			}
			orders = append(orders, next)
		}
	}
	var taken atomic.Int64
	var signing sync.WaitGroup
	for range max(1, runtime.GOMAXPROCS(0)-1) {
		signing.Go(func() {
			for i := taken.Add(1); i <= int64(len(orders)); i = taken.Add(1) {
				p.sign(&orders[i-1])
			}
		})
	}
	signing.Wait()
	return orders
}

func (p *presigner) sign(o *prepared) {
	if !o.isUsers() || o.kind != record.Payment && o.kind != record.Cold {
		if p.client.keepAccount(o.recipient); o.isUsers() {
			p.client.keepAccount(o.sender)
		} else if o.fixed {
			p.client.keepAccount(p.client.cfg.Accounts + o.sender%p.client.cfg.Fixed.Wallets) // they take turns, more or less
		}
		return
	}
	// If it fails, so will the wallet, which says why.
	if tx, err := p.client.userSigner(o.sender).sign(p.client.localIntent(o.order), o.sequence, o.style.Memo); err == nil {
		o.bytes, o.hash = tx, record.HashOf(tx)
	}
}
