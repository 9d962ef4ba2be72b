package signer

import (
	"bytes"
	"errors"
	"slices"
)

var errStopped = errors.New("the node is stopping")

// A tenure is what a home knows of its own claims to the lease. It is kept with the lock.
type tenure struct {
	// Home and P2P are those of the [Config].
	Home []byte `json:"home,omitempty"`
	P2P  []byte `json:"p2p,omitempty"`
	// Stopped is the key's last position, from a clean stop until the next start. The tenure is then good on any disk that has that sign state and the p2p key.
	Stopped *Position `json:"stopped,omitempty"`
	// Names are those of its processes that hold the lease, or have sent a claim that a block may yet take.
	Names [][]byte `json:"names,omitempty"`
	// Seized says that its last claim was to take the lease from another home.
	Seized bool `json:"seized,omitempty"`
	// Shared is set while its signer is known to be the holder's.
	Shared sharing `json:"shared,omitzero"`

	original bool // it was read from the very file that was written, though a container may have laid out the p2p key's anew
}

// resume takes what is this home's of the tenures that were found.
func (t *tenure) resume(cfg Config, found []tenure) {
	t.Home, t.P2P = cfg.Home, cfg.P2P
	for _, f := range found {
		movedWhole := f.Stopped != nil && *f.Stopped == cfg.LastSigned
		if bytes.Equal(f.Home, cfg.Home) || bytes.Equal(f.P2P, cfg.P2P) && (f.original || movedWhole) {
			t.Seized, t.Shared = f.Seized, f.Shared
			for _, name := range f.Names {
				t.add(name)
			}
		}
	}
}

func (t *tenure) has(name []byte) bool {
	return slices.ContainsFunc(t.Names, func(own []byte) bool { return bytes.Equal(own, name) })
}

func (t *tenure) add(name []byte) {
	if !t.has(name) {
		t.Names = append(slices.Clip(t.Names), name)
	}
}

// keepClaim must succeed before a claim is sent. The next process would otherwise take it for a rival's, and stand by.
func (g *Guard) keepClaim() error {
	l := &g.policy.lease
	l.tenure.add(l.self)
	l.tenure.Seized = l.foreign() || l.taking
	return g.lockFiles.write(g.lockToSave())
}

// begin leaves a sign that a guard was here before the consensus log, and takes back what [Guard.end] left. A key that has yet to
// sign on a new machine would otherwise pass at its second start for one that is adopting the guard, and has lost nothing.
func (g *Guard) begin() {
	if !g.policy.adopting {
		_ = g.lockFiles.write(g.lockToSave()) // or the key will sign nothing
	}
}

// end is a clean stop. The key signs no more, and its home may move to another disk and still be the holder.
func (g *Guard) end() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.readLease()
	j, l := g.policy, &g.policy.lease
	if j.stopped = true; l.Since != 0 && !l.foreign() && !l.taking {
		j.history = j.historyToSave() // first, since it goes by the names
		l.tenure.add(l.Holder)
		l.tenure.Stopped = new(j.remembered)
		_ = g.lockFiles.write(g.lockToSave()) // or it is the holder only where it is
	}
}
