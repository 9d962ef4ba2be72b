package consensus

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// answerTime is how long a peer has to send a part, before the next that offered it is asked too.
	answerTime = 400 * time.Millisecond
	// maxOffers bounds one peer's offers that are open: all the parts of the largest block there can be.
	maxOffers = int(cmttypes.MaxBlockPartsCount)
)

// fetcher asks for the parts that peers offer. Every offer ends in a request, unless consensus has
// the part by then or has left its height: so consensus gets all that it would have used of a push.
type fetcher struct {
	state func() *cstypes.RoundState // waits while a block is executed
	news  chan struct{}

	mu      sync.Mutex
	offers  map[partID]*offer
	open    map[*peer]int
	foreign int64 // the latest height at which a part came from a peer
}

type partID struct {
	height int64
	index  uint32
	hash   [sha256.Size]byte
}

type offer struct {
	from  []*peer // who have not been asked
	asked time.Time
}

func newFetcher(state func() *cstypes.RoundState) *fetcher {
	return &fetcher{state: state, news: make(chan struct{}, 1), offers: map[partID]*offer{}, open: map[*peer]int{}}
}

func (f *fetcher) offered(notice *Notice, from *peer) {
	if len(notice.Hash) != sha256.Size {
		return
	}
	if state, ok := from.Get(cmttypes.PeerStateKey).(*consensus.PeerState); ok {
		state.SetHasProposalBlockPart(notice.Height, notice.Round, int(notice.Index))
	}
	id := partID{notice.Height, notice.Index, [sha256.Size]byte(notice.Hash)}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open[from] >= maxOffers {
		return
	}
	if f.offers[id] == nil {
		f.offers[id] = &offer{}
	}
	if o := f.offers[id]; !slices.Contains(o.from, from) {
		o.from = append(o.from, from)
		f.open[from]++
	}
	select {
	case f.news <- struct{}{}:
	default:
	}
}

// came notes that a part has come from a peer.
func (f *fetcher) came(part *consensusproto.BlockPart) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.foreign = part.Height
}

// isOurs reports whether a part is of a height at which none has come from any peer.
func (f *fetcher) isOurs(part *consensusproto.BlockPart) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return part.Height > f.foreign && f.foreign > 0
}

func (f *fetcher) run(quit <-chan struct{}) {
	var again <-chan time.Time
	for {
		select {
		case <-quit:
			return
		case <-f.news:
		case <-again:
		}
		if again = nil; f.ask(f.state(), time.Now()) {
			again = time.After(answerTime / 8)
		}
	}
}

// ask makes the requests that are due, and reports whether any offer is still open.
func (f *fetcher) ask(state *cstypes.RoundState, now time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, o := range f.offers {
		due := now.Sub(o.asked) > answerTime
		if id.height < state.Height || holds(state, id) || due && len(o.from) == 0 {
			for _, p := range o.from {
				f.close(p)
			}
			delete(f.offers, id)
		} else if due {
			p := o.from[0]
			if f.close(p); p.IsRunning() {
				p.insist(p2p.Envelope{ChannelID: Channel, Message: &Notice{Height: id.height, Index: id.index, Hash: id.hash[:], Wanted: true}})
				o.asked = now
			}
			o.from = o.from[1:]
		}
	}
	return len(f.offers) > 0
}

func (f *fetcher) close(p *peer) {
	if f.open[p]--; f.open[p] == 0 {
		delete(f.open, p)
	}
}

func holds(state *cstypes.RoundState, id partID) bool {
	parts := state.ProposalBlockParts
	if id.height != state.Height || parts == nil || id.index >= parts.Total() {
		return false
	}
	part := parts.GetPart(int(id.index))
	return part != nil && bytes.Equal(part.Proof.LeafHash, id.hash[:])
}
