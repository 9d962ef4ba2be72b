package mempool

// Standing is what the chain says of how long nodes will be there. An era is the time of the sets
// that one changeover brings in. A node that is in none of them is of era 0. A node that will last
// logs what it gets from one that will not.
type Standing struct {
	// Era is this node's, and Lasting the earliest whose nodes are not about to go.
	Era, Lasting uint64
}

// Lasts reports whether this node will outlive the old set.
func (s Standing) Lasts() bool { return s.Era >= s.Lasting }

// Stand is to be called after each block.
func (r *Reactor) Stand(s Standing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s == r.standing {
		return
	}
	r.standing = s
	for _, p := range r.peers {
		p.hurry()
	}
}
