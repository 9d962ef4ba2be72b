package lastblock

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/durable"
)

const copyName = "last_block.bin"

// A blockCopy is the precommits that a node holds, and their block once it has a quorum and all the parts. The consensus log lacks them,
// the block store takes only what is committed, and their signers may be gone. So they are kept in a file, as the messages that would bring them.
type blockCopy struct {
	height   int64
	whole    bool // it has a quorum and its block, which is what a next validator's word says
	messages []*consensusproto.Message
	commit   *cmttypes.ExtendedCommit // for the signing guard, which outlives the file. It has only those who voted for the block.
}

// transactions are the block's.
func (c *blockCopy) transactions() ([][]byte, error) {
	var encoded []byte
	for _, message := range c.messages {
		if part := message.GetBlockPart(); part != nil {
			encoded = append(encoded, part.Part.Bytes...)
		}
	}
	var block cmtproto.Block
	err := block.Unmarshal(encoded)
	return block.Data.Txs, err
}

// copy returns nil if nothing is held. Once a round has a quorum it has only that round's votes, since a later life has room for only a few far rounds.
func (h *hold) copy(state *comet.RoundState) *blockCopy {
	c := &blockCopy{height: h.height()}
	for _, round := range slices.Sorted(maps.Keys(h.ballots)) {
		b := h.ballots[round]
		if block, decided := b.decided(state); decided && h.parts.HasHeader(block.PartSetHeader) {
			return h.copyDecided(b, block, state)
		}
		if len(b.held)+len(b.rivals) > 0 {
			for _, vote := range b.all(state) {
				c.addVote(vote)
			}
		}
	}
	if len(c.messages) == 0 {
		return nil
	}
	return c
}

func (h *hold) copyDecided(b *ballot, block cmttypes.BlockID, state *comet.RoundState) *blockCopy {
	c := &blockCopy{height: h.height(), whole: h.hasBlock(), commit: &cmttypes.ExtendedCommit{Height: h.height(), Round: b.round, BlockID: block}}
	for _, vote := range b.all(state) {
		if vote.BlockID.Equals(block) {
			c.addVote(vote)
			c.commit.ExtendedSignatures = append(c.commit.ExtendedSignatures, vote.ExtendedCommitSig())
		}
	}
	for i := 0; c.whole && i < int(h.parts.Total()); i++ {
		c.addPart(h.parts.GetPart(i))
	}
	return c
}

func (c *blockCopy) addVote(vote *cmttypes.Vote) {
	c.messages = append(c.messages, (&consensusproto.Vote{Vote: vote.ToProto()}).Wrap().(*consensusproto.Message))
}

func (c *blockCopy) addPart(part *cmttypes.Part) {
	sent, _ := part.ToProto() // which fails only for a part that is missing
	c.messages = append(c.messages, (&consensusproto.BlockPart{Height: c.height, Part: *sent}).Wrap().(*consensusproto.Message))
}

func (c *blockCopy) write(path string) error {
	var encoded bytes.Buffer
	writer := protoio.NewDelimitedWriter(&encoded)
	for _, message := range c.messages {
		if _, err := writer.WriteMsg(message); err != nil {
			return err
		}
	}
	return durable.WriteFile(path, encoded.Bytes())
}

// readCopy returns what can be read of the file. None of it is verified yet.
func readCopy(path string) (votes []*cmttypes.Vote, parts []*consensusproto.BlockPart) {
	encoded, _ := os.ReadFile(filepath.Clean(path)) // peers may have the block too
	reader := protoio.NewDelimitedReader(bytes.NewReader(encoded), len(encoded))
	for {
		var message consensusproto.Message
		if _, err := reader.ReadMsg(&message); err != nil {
			return votes, parts
		}
		if part := message.GetBlockPart(); part != nil {
			parts = append(parts, part)
		} else if sent := message.GetVote().GetVote(); sent != nil && wellFormed(sent) != nil {
			votes = append(votes, wellFormed(sent))
		}
	}
}

// keepCopy saves what a hold has whenever that changes, until the copy is whole or the hold ends.
func (r *Reactor) keepCopy(h *hold) {
	for pause, more := briskly, true; more && r.sleep(pause); {
		var err error
		if more, err = r.saveCopy(h); err != nil {
			r.Logger.Error("Cannot save the validator set's last block", "err", err)
			pause = atLeisure
		}
	}
}

// saveCopy reports whether there may be more to save.
func (r *Reactor) saveCopy(h *hold) (more bool, err error) {
	r.copying.Lock()
	defer r.copying.Unlock()
	saved := r.saved.Load()
	if saved.isWholeAt(h.height()) {
		return false, nil
	}
	c, holding := r.copyOf(h)
	if c == nil || saved != nil && saved.height == c.height && slices.EqualFunc(saved.messages, c.messages, sameVote) {
		return holding, nil
	}
	if err = c.write(r.copyFile); err == nil {
		r.saved.Store(c)
	}
	return true, err
}

// copyOf returns nil until the hold has what an earlier life saved, which may be more.
func (r *Reactor) copyOf(h *hold) (c *blockCopy, holding bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.consensus.GetRoundState()
	if r.hold != h || state.Height != h.height() {
		return nil, false
	}
	if !h.recalled {
		if _, err := os.Stat(r.copyFile); err == nil {
			return nil, true
		}
	}
	h.gather(state)
	return h.copy(state), true
}

func sameVote(a, b *consensusproto.Message) bool {
	return bytes.Equal(a.GetVote().GetVote().GetSignature(), b.GetVote().GetVote().GetSignature())
}

func (c *blockCopy) isWholeAt(height int64) bool { return c != nil && c.whole && c.height == height }

// recall gives a hold the copy that an earlier life left, once consensus has replayed its log.
func (r *Reactor) recall(h *hold) {
	votes, parts := readCopy(rolledBackCopy(filepath.Dir(r.copyFile), h.height()))
	if len(votes) == 0 {
		votes, parts = readCopy(r.copyFile)
	}
	if len(votes) == 0 {
		return
	}
	for r.WaitSync() {
		if !r.sleep(briskly) {
			return
		}
	}
	r.starting.RLock()
	defer r.starting.RUnlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.consensus.GetRoundState()
	if state.Height != h.height() {
		return
	}
	for _, vote := range votes {
		if e := unsent(vote); decides(vote) && vote.Height == h.height() && !h.keeps(vote, e, state, time.Now()) {
			r.deliver([]p2p.Envelope{e})
		}
	}
	h.gather(state)
	for _, part := range parts {
		takePart(h.parts, part)
	}
	if r.hold != h { // the node does not wait, or receipts have ended that meanwhile, from a peer that may have nothing else
		r.handOver(h, state)
	}
}
