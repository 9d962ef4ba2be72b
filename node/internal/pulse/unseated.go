package pulse

import cmttypes "github.com/cometbft/cometbft/types"

// Unseated reports whether a key is known to be in neither the signing set nor one that is about to take over.
func (p *Pulses) Unseated(address cmttypes.Address) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.addressed) > 0 && p.addressed[string(address)] == nil
}
