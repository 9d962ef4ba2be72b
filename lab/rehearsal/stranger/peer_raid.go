package stranger

import (
	"maps"
	"slices"
	"time"
)

// A peerRaid is one attack on one p2p connection.
type peerRaid struct {
	*connection
	campaign *campaign
	attack   *attack
	node     Node
}

// raid makes an attack for as long as the connection lasts.
func (c *campaign) raid(node Node, on *connection, a *attack) {
	r := &peerRaid{on, c, a, node}
	c.mu.Lock()
	c.raids[r] = true
	c.mu.Unlock()

	a.asPeer(r)
	<-on.ctx.Done()

	c.mu.Lock()
	delete(c.raids, r)
	c.mu.Unlock()
}

func (r *peerRaid) send(channel byte, message []byte) {
	r.post(parcel{attack: r.attack.name, channel: channel, message: message})
}

// sendToAll sends to every node on which the stranger is making this attack.
func (r *peerRaid) sendToAll(channel byte, message []byte) {
	r.campaign.mu.Lock()
	raids := slices.Collect(maps.Keys(r.campaign.raids))
	r.campaign.mu.Unlock()
	for _, other := range raids {
		if other.attack == r.attack {
			other.send(channel, message)
		}
	}
}

// isNews reports whether this attack meets something for the first time, at any node.
func (r *peerRaid) isNews(key []byte) bool {
	return r.campaign.heard.AddNew(r.attack.name + string(key))
}

func (r *peerRaid) every(pause time.Duration, act func()) {
	r.campaign.repeat(r.ctx, r.attack, r.node, pause, act)
}

func (r *peerRaid) has(channel byte) bool { return slices.Contains(r.channels, channel) }
