package consensus

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mempool/pool"
	"example.org/changeover/node/internal/pack"
)

// held is a pool, whose peers are all thought to have the same.
type held map[pool.ID][]byte

func holding(txs [][]byte) held {
	h := held{}
	for _, tx := range txs {
		h[pool.IDOf(tx)] = tx
	}
	return h
}

func (h held) Each(yield func(pool.ID, []byte) bool) { maps.All(h)(yield) }

func (h held) IsWith(_ p2p.Peer, id pool.ID) bool { return h[id] != nil }

func randomTxs(count int) (txs [][]byte) {
	for range count {
		tx := make([]byte, 320)
		_, _ = rand.Read(tx)
		txs = append(txs, tx)
	}
	return txs
}

func partsOf(t testing.TB, txs [][]byte) *cmttypes.PartSet {
	encoded, err := (&cmtproto.Block{Header: cmtproto.Header{Height: 5, Time: time.Now()}, Data: cmtproto.Data{Txs: txs}, LastCommit: &cmtproto.Commit{Height: 4}}).Marshal()
	require.NoError(t, err)
	return cmttypes.NewPartSetFromData(encoded, cmttypes.BlockPartSizeBytes)
}

// hop is a proposer that has sent its block to its first peer, which is the receiver.
type hop struct {
	t                *testing.T
	sender, receiver *relaying
	parts            *cmttypes.PartSet
}

// newHop's receiver is thought to have some of the block's transactions, and has some.
func newHop(t *testing.T, txs [][]byte, thought, has held) *hop {
	h := &hop{t, newRelaying(t), newRelaying(t), partsOf(t, txs)}
	h.receiver.learn(h.sender.chain)
	h.sender.holdings, h.receiver.holdings = thought, has
	h.receive(h.sender, h.sender.peers[0], &Notice{TakesCompact: true})

	proposal := cmttypes.NewProposal(5, 0, -1, cmttypes.BlockID{Hash: tmhash.Sum(nil), PartSetHeader: h.parts.Header()})
	set, signed := h.sender.chain.Validators, proposal.ToProto()
	index, _ := set.GetByAddress(set.GetProposer().Address)
	require.NoError(t, h.sender.keys[index].SignProposal(testChain, signed))
	proposal.Signature = signed.Signature
	require.True(t, h.sender.adopt(proposal, true))
	for index := range int(h.parts.Total()) {
		h.sender.adoptPart(5, 0, h.parts.GetPart(index))
	}
	return h
}

// next waits until a peer has been sent so many messages, and takes them.
func (h *hop) next(to *peer, count int) []any {
	h.t.Helper()
	w := to.Peer.(*wire)
	require.Eventually(h.t, func() bool { return w.count() >= count }, time.Minute, time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	sent := w.sent
	w.sent = nil
	require.Len(h.t, sent, count)
	return sent
}

func (*hop) receive(r *relaying, from *peer, message any) {
	from.Set(peerKey, from)
	channel := comet.DataChannel
	if _, isNotice := message.(*Notice); isNotice {
		channel = Channel
	}
	(&Reactor{relay: r.relay}).Receive(p2p.Envelope{ChannelID: channel, Src: from, Message: message.(proto.Message)})
}

// forth delivers the last of the sender's next messages, and back the last of the receiver's.
func (h *hop) forth(count int) *Notice {
	notice := h.next(h.sender.peers[0], count)[count-1].(*Notice)
	h.receive(h.receiver, h.receiver.peers[0], notice)
	return notice
}

func (h *hop) back(count int) *Notice {
	notice := h.next(h.receiver.peers[0], count)[count-1].(*Notice)
	h.receive(h.sender, h.sender.peers[0], notice)
	return notice
}

// handedOver is the bytes of the parts that the receiver's consensus is given, each with a proof that holds.
func (h *hop) handedOver() int64 {
	parts := cmttypes.NewPartSetFromHeader(h.parts.Header())
	for _, e := range h.receiver.handOver() {
		if message, isPart := e.Message.(*consensusproto.BlockPart); isPart {
			part, err := cmttypes.PartFromProto(&message.Part)
			require.NoError(h.t, err)
			added, err := parts.AddPart(part)
			require.True(h.t, added, err)
		}
	}
	return parts.ByteSize()
}

func TestABlockCrossesALinkAsShortIDsWithWhatThePeerIsNotKnownToHave(t *testing.T) {
	txs := randomTxs(1000)
	h := newHop(t, txs, holding(txs[:990]), holding(slices.Concat(txs[:990], randomTxs(100))))
	require.Less(t, h.forth(2).Size(), 6*1000+10*320+1000, "and it may pass the proposal")
	require.Equal(t, h.parts.ByteSize(), h.handedOver())
	require.Equal(t, &Notice{Height: 5, Wanted: true, Whole: true}, h.back(1))
	require.Equal(t, []int{0, 1 + int(h.parts.Total()), 1 + int(h.parts.Total())}, h.sender.sent(), "other peers get the parts")

	newer, older := h.receiver.peers[1], h.receiver.peers[2]
	h.receive(h.receiver, newer, &Notice{TakesCompact: true})
	for _, p := range []*peer{newer, older} {
		h.receive(h.receiver, p, &Notice{Height: 5, Wanted: true, Whole: true})
	}
	require.NotEmpty(t, h.next(newer, 2)[1].(*Notice).Compact)
	require.IsType(t, &consensusproto.BlockPart{}, h.next(older, 1+int(h.parts.Total()))[1])
}

func TestWhatIsMissingFromACompactBlockIsSentOnce(t *testing.T) {
	txs := randomTxs(1000)
	txs[7], txs[8] = txs[6], []byte{} // a faulty proposer's
	h := newHop(t, txs, holding(txs), holding(txs[3:997]))
	h.forth(2)
	require.Zero(t, h.handedOver())
	request := h.back(2)
	require.Less(t, h.forth(1).Size(), 8*320)
	require.Equal(t, h.parts.ByteSize(), h.handedOver())

	h.receive(h.sender, h.sender.peers[0], request)
	require.Never(t, func() bool { return h.sender.peers[0].Peer.(*wire).count() > 0 }, 50*time.Millisecond, time.Millisecond)
}

// A node that was paused reads compact blocks whose senders have forgotten them.
func TestABlockIsNoLongerExpectedOfAPeerThatHasMovedFarOn(t *testing.T) {
	txs := randomTxs(100)
	h := newHop(t, txs, holding(txs), holding(txs[1:]))
	h.forth(2)
	for _, height := range []int64{5 + behind, 6 + behind} {
		for _, p := range h.receiver.peers {
			p.takesCompact.Store(true)
			p.state().ApplyNewRoundStepMessage(&comet.NewRoundStepMessage{Height: height, Step: 1})
		}
		require.Equal(t, height == 5+behind, h.receiver.brings(5))
		require.Equal(t, height == 5+behind, h.receiver.expects(&Notice{Height: 5}, h.receiver.peers))
	}
}

func TestABlockThatIsRebuiltWronglyIsNeverUsedAndComesInParts(t *testing.T) {
	txs := randomTxs(1000)
	colliding := holding(txs)
	colliding[pool.IDOf(txs[500])] = txs[501]
	h := newHop(t, txs, holding(txs), colliding)
	compact := h.forth(2)
	h.receive(h.receiver, h.receiver.peers[0], compact) // it has had its try
	require.Zero(t, h.handedOver())

	request := h.back(2)
	h.receive(h.sender, h.sender.peers[0], request)
	for _, part := range h.next(h.sender.peers[0], int(h.parts.Total())) {
		h.receive(h.receiver, h.receiver.peers[0], part)
	}
	require.Equal(t, h.parts.ByteSize(), h.handedOver())
}

func TestABlockTooSmallOrTooNewForTheCompactFormGoesInParts(t *testing.T) {
	for _, count := range []int{1, pack.MaxBytes / 320} {
		h := newHop(t, randomTxs(count), held{}, held{})
		require.IsType(t, &consensusproto.BlockPart{}, h.next(h.sender.peers[0], 1+int(h.parts.Total()))[1])
	}
}

// Any validator can propose one, and it would take a hundred times its size for each peer.
func TestABlockOfCountlessEmptyItemsIsNotTakenApart(t *testing.T) {
	const countless = 2 * mostItems
	for name, block := range map[string]*cmtproto.Block{
		"transactions": {Data: cmtproto.Data{Txs: make([][]byte, countless)}},
		"signatures":   {LastCommit: &cmtproto.Commit{Signatures: make([]cmtproto.CommitSig, countless)}},
		"evidence":     {Evidence: cmtproto.EvidenceList{Evidence: make([]cmtproto.Evidence, countless)}},
	} {
		encoded, err := block.Marshal()
		require.NoError(t, err)
		parts := cmttypes.NewPartSetFromData(encoded, cmttypes.BlockPartSizeBytes)
		require.True(t, contentsOf(parts) == nil, name)
		require.True(t, (&contents{frame: encoded, txs: block.Data.Txs}).parts(parts.Header()) == nil, "%s, from a peer", name)
	}
	require.Equal(t, mostItems, len(expand(&Compact{Ids: make([]byte, countless*len(shortID{}))}, salt{}, held{}.Each).txs))
}

func TestAStrangerHasNoPartInCompactBlocks(t *testing.T) {
	txs := randomTxs(100)
	h := newHop(t, txs, holding(txs), holding(txs))
	stranger, w := newPeer(false)
	h.receive(h.receiver, stranger, h.next(h.sender.peers[0], 2)[1])
	require.Empty(t, h.receiver.handOver())
	for _, notice := range []*Notice{{TakesCompact: true}, {Height: 5, Missing: []byte{255}}, {Height: 5, Parts: true}} {
		h.receive(h.sender, stranger, notice)
	}
	require.False(t, stranger.takesCompact.Load())
	require.Zero(t, w.count())
}

func TestOneMorePeerIsAskedForTheCompactBlockBeforeAnyIsForParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRelaying(t)
		proposal, parts := r.proposed(5, r.chain.Validators)
		require.True(t, r.proposal(p2p.Envelope{}, proposal, r.peers[0]))
		r.sent()
		f := newFetcher(func() *comet.RoundState { return &comet.RoundState{Height: 5} }, r.bringer)
		f.expects = r.expects
		for _, p := range r.peers[1:] {
			p.takesCompact.Store(true)
			for _, part := range parts {
				f.offered(&Notice{Height: 5, Index: part.Part.Index, Hash: part.Part.Proof.LeafHash}, p)
			}
		}
		time.Sleep(answerTime)
		synctest.Wait()
		require.Equal(t, []any{&Notice{Height: 5, Wanted: true, Whole: true}}, r.peers[1].Peer.(*wire).sent)
		require.Equal(t, []int{0, 1, 0}, r.sent())
		time.Sleep((slowWaits - 2) * answerTime)
		synctest.Wait()
		require.Equal(t, []int{0, 0, 0}, r.sent())
		time.Sleep(4 * answerTime)
		synctest.Wait()
		require.Equal(t, []int{0, len(parts), len(parts)}, r.sent())
	})
}

func TestASlowLinkIsWaitedForWhileItDeliversButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, _, _, offer := offering(t)
		slow, _ := newPeer(true)
		other, w := newPeer(true)
		f.offered(offer, slow)
		f.offered(offer, other)
		for range 2 * slowWaits {
			require.Zero(t, w.count())
			slow.delivered.Store(new(time.Now()))
			time.Sleep(answerTime / 2)
			synctest.Wait()
		}
		require.Equal(t, 1, w.count())
		time.Sleep(answerTime)
	})
}

func TestANodeThatIsFarBehindFirstWaitsForTheBlockThatItHasOrdered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, _, _, offer := offering(t)
		far, w := newPeer(true)
		f.ordered = func(int64) bool { return true }
		f.offered(offer, far)
		f.offered(offer, far)
		time.Sleep(2 * answerTime)
		require.Zero(t, w.count())
		time.Sleep(slowWaits * answerTime)
		require.Equal(t, 1, w.count())
	})
}

// narrow is a connection whose queue is full until it is told otherwise.
type narrow struct {
	*wire
	drained atomic.Bool
}

func (n *narrow) Status() (status conn.ConnectionStatus) {
	if !n.drained.Load() {
		status.Channels = []conn.ChannelStatus{{ID: comet.DataChannel, SendQueueSize: 2}}
	}
	return status
}

func TestAPartThatWaitsForASlowLinkIsDroppedOnceThePeerHasMovedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newRelaying(t).peers[0]
		link := &narrow{wire: p.Peer.(*wire)}
		p.Peer = link
		p.supply(&consensusproto.BlockPart{Height: 5})
		synctest.Wait()
		require.Zero(t, link.count())
		p.state().ApplyNewRoundStepMessage(&comet.NewRoundStepMessage{Height: 6, Step: 1})
		link.drained.Store(true)
		time.Sleep(partPoll)
		synctest.Wait()

		link.drained.Store(false)
		p.supply(&consensusproto.BlockPart{Height: 6})
		link.drained.Store(true)
		time.Sleep(partPoll)
		synctest.Wait()
		require.Equal(t, []any{&consensusproto.BlockPart{Height: 6}}, link.sent)
	})
}

func FuzzCompact(f *testing.F) {
	txs := randomTxs(30)
	parts, s := partsOf(f, txs), salt{1, 2, 3, 4}
	honest := contentsOf(parts).compact(s, func(id pool.ID) bool { return id[0] < 128 })
	seed, err := honest.Marshal()
	require.NoError(f, err)
	f.Add(seed, []byte{1})
	f.Fuzz(func(t *testing.T, wire, missing []byte) {
		var message Compact
		if message.Unmarshal(wire) != nil {
			return
		}
		c := expand(&message, s, holding(txs).Each)
		c.fill(c.pick(missing))
		if c.parts(parts.Header()) != nil {
			require.Equal(t, txs, c.txs)
		}
	})
}

// BenchmarkRebuildingABlock leaves out the network, and has the transactions last among those at hand.
func BenchmarkRebuildingABlock(b *testing.B) {
	for _, size := range [][2]int{{500, 0}, {15_000, 0}, {15_000, 85_000}} {
		b.Run(fmt.Sprintf("%d among %d more", size[0], size[1]), func(b *testing.B) {
			txs, s := randomTxs(size[0]+size[1]), salt{1 << 63 / 3, 1 << 63 / 5, 1 << 63 / 7, 1 << 63 / 11}
			ids, parts := contentsOf(partsOf(b, txs)).ids, partsOf(b, txs[size[1]:])
			packed := pack.Pack(contentsOf(parts).compact(s, func(pool.ID) bool { return true }))
			for b.Loop() {
				var message Compact
				require.NoError(b, pack.Unpack(packed, &message))
				require.NotNil(b, expand(&message, s, func(yield func(pool.ID, []byte) bool) {
					for i, id := range ids {
						if !yield(id, txs[i]) {
							return
						}
					}
				}).parts(parts.Header()))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size[0]), "ns/tx")
		})
	}
}
