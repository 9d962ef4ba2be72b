package consensus

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	// answerTime is how long a peer has to send a part, before the next that offered it is asked too.
	answerTime = 400 * time.Millisecond
	// slowWaits is how many times as long it has while parts keep coming from it, or the compact block may. Copies would fill a second slow link.
	slowWaits = 8
	// maxAwaited is all the parts of the largest block there can be.
	maxAwaited = int(cmttypes.MaxBlockPartsCount)
)

// fetcher asks for the parts that peers offer. Every offer ends in a request, unless consensus has
// the part by then or has left its height: so consensus gets all that it would have used of a push.
//
// Waiting for one peer saves fetching a part from several. But an offer is unsigned and identities are free,
// so only peers that the operator has listed are waited for. Any other is asked at once, and then forgotten.
type fetcher struct {
	state func() *comet.RoundState // waits while a block is executed
	// bringer returns the peer that the relay has asked for the block, if there is one.
	bringer func(*Notice) *peer
	// expects is [relay.expects].
	expects func(*Notice, []*peer) bool
	// ordered reports whether package catchup awaits the whole block.
	ordered func(height int64) bool

	mu      sync.Mutex
	awaited map[partID][]*peer // the peer that was asked, then the others that offered the part
}

type partID struct {
	height int64
	index  uint32
	hash   [sha256.Size]byte
}

func newFetcher(state func() *comet.RoundState, bringer func(*Notice) *peer) *fetcher {
	return &fetcher{
		state: state, bringer: bringer, awaited: map[partID][]*peer{},
		expects: func(*Notice, []*peer) bool { return false }, ordered: func(int64) bool { return false },
	}
}

func (f *fetcher) offered(notice *Notice, from *peer) {
	if len(notice.Hash) != sha256.Size {
		return
	}
	id := partID{notice.Height, notice.Index, [sha256.Size]byte(notice.Hash)}
	if !lacks(f.state(), id) {
		return
	}
	bringer, ordered := f.bringer(notice), f.ordered(id.height)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch line := f.awaited[id]; {
	case !from.listed || line == nil && len(f.awaited) >= maxAwaited:
		from.request(id)
	case line == nil && bringer != nil:
		f.await(id, []*peer{bringer, from}, slowWaits, func(line []*peer) bool { return f.expects(notice, line) || f.ordered(id.height) || isDelivering(line) })
	case line == nil && ordered:
		f.await(id, []*peer{from, from}, slowWaits/2, func([]*peer) bool { return f.ordered(id.height) })
	case line == nil:
		from.request(id)
		f.await(id, []*peer{from}, slowWaits, isDelivering)
	case line[0] == from && !ordered && !f.expects(notice, line[:1]): // consensus dropped the first copy, which came before it knew of the block
		from.request(id)
	case !slices.Contains(line[1:], from):
		f.awaited[id] = append(line, from)
	}
}

// await turns to the next peer in a line if a part does not come from the first. It waits several times while the part is on its way.
func (f *fetcher) await(id partID, line []*peer, waits int, isOnItsWay func(line []*peer) bool) {
	f.awaited[id] = line
	time.AfterFunc(answerTime, func() {
		missing := lacks(f.state(), id)
		f.mu.Lock()
		defer f.mu.Unlock()
		line := f.awaited[id]
		if missing && waits > 1 && isOnItsWay(line) {
			f.await(id, line, waits-1, isOnItsWay)
			return
		}
		rest := slices.DeleteFunc(line[1:], func(p *peer) bool { return !p.IsRunning() })
		if delete(f.awaited, id); missing && len(rest) > 0 {
			rest[0].request(id)
			f.await(id, rest, slowWaits, isDelivering)
		}
	})
}

func isDelivering(line []*peer) bool {
	last := line[0].delivered.Load()
	return last != nil && time.Since(*last) < answerTime
}

// lacks reports whether consensus could still use a part. Peers offer parts only of the height that it has told them of.
func lacks(state *comet.RoundState, id partID) bool {
	parts := state.ProposalBlockParts
	if id.height != state.Height {
		return false
	}
	if parts == nil || id.index >= parts.Total() {
		return true
	}
	part := parts.GetPart(int(id.index))
	return part == nil || !bytes.Equal(part.Proof.LeafHash, id.hash[:])
}
