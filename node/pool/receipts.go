package pool

// heirs is how many peers that will last are sent a transaction unasked, by a node that will not.
const heirs = 2

// Stand is to be called after each block.
func (r *Reactor) Stand(s Standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s == r.standing {
		return
	}
	r.pool.mu.Lock()
	r.standing, r.pool.standing = s, s
	r.pool.mu.Unlock()
	for _, p := range r.peers {
		p.receipts = nil // they were for another era
		p.hurry()
	}
}

// Press seeks keepers for a transaction that a client has sent again, unless it is safe.
func (r *Reactor) Press(id ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.pool.unsafe(id); e != nil && !r.gossip.Silent {
		r.push(e, keepers)
	}
}

// push sends an entry outright to some peers, who change each second, and offers it to the rest. Heirs
// come on top of those, so that a peer which only says that it will last takes no honest keeper's place.
func (r *Reactor) push(e *entry, keepers int) {
	first, most, found := int(r.pool.now().Unix()), r.pool.limits.Txs, 0
	for i := range r.peers {
		p := r.peers[(first+i)%len(r.peers)]
		isHeir := !r.standing.Lasts() && p.era >= r.standing.Lasting && found < heirs
		if isHeir {
			found++
		}
		if isHeir || i < keepers {
			p.owed = appendUpTo(p.owed, most, e.id)
			p.hurry()
		} else if !e.spread {
			p.offer([]*entry{e}, most)
		}
	}
	e.spread = true
}

// heldBy notes a peer's word that a node of an era holds these. Between nodes that will not last, such
// word is passed on: the one that took a transaction may have only their like for neighbours.
func (r *Reactor) heldBy(era uint64, teller *peer, ids ...ID) {
	for _, e := range r.pool.shared(era, ids...) {
		for _, p := range r.peers {
			if p != teller && p.pulls && p.era < r.standing.Lasting {
				r.receipt(p, e.id, p == e.pusher)
			}
		}
	}
}

func (r *Reactor) receipt(p *peer, id ID, awaited bool) {
	p.receipts = appendUpTo(p.receipts, r.pool.limits.Txs, id)
	if awaited {
		p.confirm()
	} else {
		ring(p.soon)
	}
}

// answerPush is for a transaction that a peer sent unasked, and that this node holds: a client may be waiting.
func (r *Reactor) answerPush(p *peer, id ID) {
	p.news = appendUpTo(p.news, r.pool.limits.Txs, id)
	p.confirm()
	if r.standing.Lasts() || p.era >= r.standing.Lasting {
		return
	}
	if e := r.pool.unsafe(id); e == nil {
		r.receipt(p, id, true)
	} else if !r.gossip.Silent {
		e.pusher = p
		r.push(e, 0)
	}
}
