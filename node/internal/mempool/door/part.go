package door

import "time"

const (
	// What other nodes have let in is taken to be half unseen after gossipLag. Their part in the load is judged over partLife.
	gossipLag, partLife = 400 * time.Millisecond, 4 * time.Second
	// ownFloor keeps a node with few clients from taking each of their requests for a crowd's.
	ownFloor = 50
)

// part is this node's in the chain's load. When room comes, all the nodes that are refusing fill it at once, and hear of each
// other's clients only afterwards. So for each transaction that this one lets in, it counts as many as the others usually do.
type part struct {
	// These sums fade: lately is of what was let in, and so is own. all is of what blocks have run.
	lately, own, all float64
	added, noted     time.Time
}

func (p *part) add(size int, now time.Time) {
	p.lately, p.own, p.added = p.lately*faded(now.Sub(p.added), gossipLag)+float64(size), p.own+float64(size), now
}

func (p *part) note(ran int, now time.Time) {
	kept := faded(now.Sub(p.noted), partLife)
	p.own, p.all, p.noted = kept*p.own, kept*(p.all+float64(ran)), now
}

func (p *part) unseen(now time.Time) int {
	return int(p.lately * faded(now.Sub(p.added), gossipLag) * max(0, p.all/(p.own+ownFloor)-1))
}
