package pool

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"time"

	"example.org/changeover/node/internal/mempool"
)

// submit admits a client's transaction. After any error but ErrSeen, that has been neither kept nor shown to anyone.
func (p *Pool) submit(ctx context.Context, offer mempool.Offer) error {
	if p.Knows(ID(offer.Hash())) {
		return mempool.ErrSeen
	}
	offer.Since = cmp.Or(offer.Since, time.Now())
	c, err := p.admitInTurn(ctx, &offer)
	if err != nil && errors.As(err, new(gap)) {
		err = p.awaitTurn(ctx, c, err, &offer)
	}
	return err
}

// makeWay leaves wallets half of the cores while consensus waits for the application, and so none of a single one.
func (p *Pool) makeWay() (done func()) { return p.wallets.Narrow(runtime.GOMAXPROCS(0) / 2) }

// admitInTurn reads a transaction once one of the few places for that is free.
func (p *Pool) admitInTurn(ctx context.Context, offer *mempool.Offer) (*candidate, error) {
	line, from := p.wallets, fromClient
	if offer.Leftover {
		from = fromNode
	}
	if mempool.MayBeProtocol(offer.Tx) {
		line = p.relayers
	} else if err := p.checkPaymentsRoom(offer.Tx, from); err != nil {
		return nil, err
	}
	leave, err := line.Enter(ctx, offer.Since)
	if err != nil {
		return nil, err
	}
	defer leave()
	c, err := p.prepare(incoming{id: ID(offer.Key), tx: offer.Tx}, from, inFull)
	if err != nil {
		return nil, err
	}
	if c.rank = offer.Since; !p.queuesUp(c) {
		return c, p.admit(c)
	}
	leave()
	return c, p.awaitCheck(ctx, c)
}
