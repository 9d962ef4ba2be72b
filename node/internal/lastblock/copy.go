package lastblock

import (
	"bytes"
	"os"
	"path/filepath"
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

// A blockCopy is a held block's quorum and parts. A next validator's word says that it has them on disk, and
// the block store takes only what is committed. So it keeps them in a file, as the messages that would bring them.
type blockCopy struct {
	height   int64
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

// copy returns nil until the hold has the whole block. It has one round's votes: a later life has room for only a few far rounds.
func (h *hold) copy(state *comet.RoundState) *blockCopy {
	if !h.hasBlock() {
		return nil
	}
	c := &blockCopy{height: h.height()}
	for _, b := range h.ballots {
		block, decided := b.decided(state)
		if !decided || !h.parts.HasHeader(block.PartSetHeader) {
			continue
		}
		c.commit = &cmttypes.ExtendedCommit{Height: c.height, Round: b.round, BlockID: block}
		for _, vote := range b.all(state) {
			if vote.BlockID.Equals(block) {
				c.addVote(vote)
				c.commit.ExtendedSignatures = append(c.commit.ExtendedSignatures, vote.ExtendedCommitSig())
			}
		}
		break
	}
	for i := range int(h.parts.Total()) {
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
