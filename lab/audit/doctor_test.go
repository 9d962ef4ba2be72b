package audit

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/gogoproto/proto"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// The tools with which tests doctor a specimen. A rehearsal's keys follow from its seed, so a
// doctored block is as well signed as a true one.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s *specimen) main() *history.Chain    { return s.truth.Main }
func (s *specimen) link() *history.Chain    { return s.truth.Linked()[0] }
func (s *specimen) handoff() *history.Block { return s.truth.Legs[0].Handoff }
func (s *specimen) client() *history.Client { return s.link().ClientsOf(s.main())[0] }

// add adds an entry: by default from the chain that changes hands, just before the drain ended.
func (s *specimen) add(e record.Entry) {
	if e.At.IsZero() {
		e.At = s.truth.End().Add(-time.Millisecond)
	}
	if e.Chain == "" {
		e.Chain = s.main().ID
	}
	s.entries = append(s.entries, e)
}

func (s *specimen) drop(unwanted func(record.Entry) bool) {
	before := len(s.entries)
	s.entries = slices.DeleteFunc(s.entries, unwanted)
	require.Less(s, len(s.entries), before, "there was nothing to drop")
}

func (s *specimen) find(wanted func(record.Entry) bool) *record.Entry {
	i := slices.IndexFunc(s.entries, wanted)
	require.GreaterOrEqual(s, i, 0, "the specimen has no such entry")
	return &s.entries[i]
}

func (s *specimen) mark(kind record.MarkKind) *record.Entry {
	return s.find(func(e record.Entry) bool { return e.Mark != nil && e.Mark.Kind == kind })
}

// payment returns a plain payment that was saved above L.
func (s *specimen) payment() (*history.Payment, *record.Entry) {
	for _, payment := range s.truth.Payments {
		if payment.Kind == record.Payment && payment.Height > s.handoff().Height && payment.Code == 0 {
			return payment, s.find(func(e record.Entry) bool { return e.Tx != nil && record.HashOf(e.Tx.Bytes) == payment.Hashes[0] })
		}
	}
	panic("the specimen has no payment above L")
}

func (s *specimen) packet(wanted func(*history.Packet) bool) *history.Packet {
	i := slices.IndexFunc(s.truth.Packets, wanted)
	require.GreaterOrEqual(s, i, 0, "the specimen has no such packet")
	return s.truth.Packets[i]
}

// transfer returns a transfer to the linked chain that was received and acknowledged.
func (s *specimen) transfer() *history.Packet {
	return s.packet(func(p *history.Packet) bool { _, ok := p.Value(); return ok && p.To == s.link() && len(p.Acks) == 1 })
}

// warp moves every moment on the rehearsal's clock.
func (s *specimen) warp(move func(time.Time) time.Time) {
	for i := range s.entries {
		e := &s.entries[i]
		if e.At = move(e.At); e.Tx != nil {
			tx := *e.Tx
			tx.Due, e.Tx = move(tx.Due), &tx
		}
	}
}

// stall makes everything stand still just before a height was seen, and returns when that began.
// Stalls must be made latest first.
func (s *specimen) stall(height int64, length time.Duration) time.Time {
	from := s.main().SeenAt(height).Add(-100 * time.Millisecond)
	s.warp(func(t time.Time) time.Time {
		if t.After(from) {
			return t.Add(length)
		}
		return t
	})
	return from
}

// inject records a fault. With no length it is for good.
func (s *specimen) inject(verb string, nodes []string, from time.Time, length time.Duration) {
	index := len(s.manifest.Faults)
	s.manifest.Faults = append(slices.Clip(s.manifest.Faults), record.PlannedFault{Do: verb, For: length})
	s.add(record.Entry{At: from, Fault: &record.Fault{Index: index, Nodes: nodes}})
	if length > 0 {
		s.add(record.Entry{At: from.Add(length), Fault: &record.Fault{Index: index, Nodes: nodes, Ended: true}})
	}
}

func (s *specimen) nodesOf(set *verify.Set) (names []string) {
	for _, member := range set.Members {
		names = append(names, s.main().NodesOf(verify.AddressOf(member.PubKey))...)
	}
	return names
}

func (s *specimen) vote(chain *history.Chain, member record.Validator, vote *cmttypes.Vote) *cmttypes.Vote {
	address := verify.AddressOf(member.PubKey)
	secret := sha256.Sum256(fmt.Appendf(nil, "changeover rehearsal/%d/%s/consensus", s.manifest.Seed, chain.NodesOf(address)[0]))
	vote.ValidatorAddress = address[:]
	vote.Signature = must(ed25519.GenPrivKeyFromSecret(secret[:]).Sign(cmttypes.VoteSignBytes(chain.ID, vote.ToProto())))
	return vote
}

func blockID(hash []byte) cmttypes.BlockID {
	return cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}
}

// sign commits a header in a round that the true chain never reached, so that nobody signs twice.
func (s *specimen) sign(chain *history.Chain, header cmttypes.Header, signers []record.Validator) *cmttypes.SignedHeader {
	return s.signAt(chain, header, signers, header.Time)
}

func (s *specimen) signAt(chain *history.Chain, header cmttypes.Header, signers []record.Validator, at time.Time) *cmttypes.SignedHeader {
	commit := &cmttypes.Commit{Height: header.Height, Round: 99, BlockID: blockID(header.Hash())}
	for _, signer := range signers {
		vote := &cmttypes.Vote{Type: cmtproto.PrecommitType, Height: commit.Height, Round: commit.Round, BlockID: commit.BlockID, Timestamp: at}
		commit.Signatures = append(commit.Signatures, s.vote(chain, signer, vote).CommitSig())
	}
	return &cmttypes.SignedHeader{Header: &header, Commit: commit}
}

// rival returns another header for a height of the chain that changes hands.
func (s *specimen) rival(height int64, signers []record.Validator) *cmttypes.SignedHeader {
	header := *s.main().Block(height).Header
	header.Time = header.Time.Add(time.Millisecond)
	return s.sign(s.main(), header, signers)
}

func (s *specimen) serve(node string, signed *cmttypes.SignedHeader) {
	s.add(record.Entry{Node: node, Header: must(record.NewHeader(signed))})
}

// heightOf returns the height that a header or a block is of, or zero for another entry.
func heightOf(e record.Entry) int64 {
	var first cmtproto.SignedHeader // a block also begins with its header
	var kept []byte
	switch {
	case e.Header != nil:
		kept = e.Header.Signed
	case e.Block != nil:
		kept = e.Block.Block
	default:
		return 0
	}
	_ = first.Unmarshal(kept) // a block's other fields do not fit
	return first.Header.Height
}

// answerHeight returns the height of the state that a query was answered from, or zero for another entry.
func answerHeight(e record.Entry) int64 {
	var answer abci.ResponseQuery
	if e.Query != nil {
		_ = answer.Unmarshal(e.Query.Response) // the specimen's all decode
	}
	return answer.Height
}

func (s *specimen) blockEntry(chain *history.Chain, height int64) *record.Entry {
	return s.find(func(e record.Entry) bool { return e.Chain == chain.ID && e.Block != nil && heightOf(e) == height })
}

func (s *specimen) block(chain *history.Chain, height int64) (*cmtproto.Block, *abci.ResponseFinalizeBlock) {
	kept, block, results := s.blockEntry(chain, height).Block, &cmtproto.Block{}, &abci.ResponseFinalizeBlock{}
	require.NoError(s, block.Unmarshal(kept.Block))
	require.NoError(s, results.Unmarshal(kept.Results))
	return block, results
}

func (s *specimen) editResults(chain *history.Chain, height int64, edit func(*abci.ResponseFinalizeBlock)) {
	_, results := s.block(chain, height)
	edit(results)
	for i, e := range s.entries {
		if e.Chain == chain.ID && e.Block != nil && heightOf(e) == height {
			s.entries[i].Block = &record.Block{Block: e.Block.Block, Results: must(results.Marshal())}
		}
	}
}

// A forgery is what a doctored block holds.
type forgery struct {
	tx       []byte
	response proto.Message
	events   []abci.Event // of the transaction, or of the block if it has none
	evidence []cmttypes.Evidence
	edit     func(*cmttypes.Header)
	recommit func(*cmttypes.Commit) // edits its last commit
}

func txOf(msg proto.Message) []byte {
	body := txtypes.TxBody{Messages: []*codectypes.Any{must(codectypes.NewAnyWithValue(msg))}}
	return must((&txtypes.TxRaw{BodyBytes: must(body.Marshal())}).Marshal())
}

func (f forgery) contents() (txs []cmttypes.Tx, results *abci.ResponseFinalizeBlock) {
	if f.tx == nil {
		return nil, &abci.ResponseFinalizeBlock{Events: f.events}
	}
	var data sdk.TxMsgData
	if f.response != nil {
		data.MsgResponses = append(data.MsgResponses, must(codectypes.NewAnyWithValue(f.response)))
	}
	return []cmttypes.Tx{f.tx}, &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Data: must(data.Marshal()), Events: f.events}}}
}

// extend adds a block at the tip of a chain.
func (s *specimen) extend(chain *history.Chain, f forgery) {
	s.branch(chain, lastWhole(chain), s.truth.Last, f)
}

func lastWhole(chain *history.Chain) *history.Block {
	block := chain.Block(chain.Tip())
	for block.Body == nil {
		block = chain.Block(block.Height - 1)
	}
	return block
}

// branch replaces all that follows a block with one block, seen at the given time.
func (s *specimen) branch(chain *history.Chain, parent *history.Block, seen time.Time, f forgery) {
	s.entries = slices.DeleteFunc(s.entries, func(e record.Entry) bool {
		return e.Chain == chain.ID && (heightOf(e) > parent.Height || e.Status != nil && e.Status.Height >= parent.Height || answerHeight(e) >= parent.Height)
	})
	txs, results := f.contents()
	block := cmttypes.MakeBlock(parent.Height+1, txs, s.sign(chain, *parent.Header, parent.Set.Members).Commit, f.evidence)
	next, proposer := []byte(parent.NextSet.Hash), verify.AddressOf(parent.NextSet.Members[0].PubKey)
	block.Populate(parent.Version, chain.ID, parent.Time.Add(time.Second), block.LastCommit.BlockID,
		next, next, parent.ConsensusHash, parent.AppHash, parent.Body.ResultsHash, proposer[:])
	if f.edit != nil {
		f.edit(&block.Header)
	}
	block.LastCommit = s.signAt(chain, *parent.Header, parent.Set.Members, block.Time).Commit // which dates the block
	if f.recommit != nil {
		f.recommit(block.LastCommit)
	}
	block.LastCommitHash = block.LastCommit.Hash()
	signed := s.sign(chain, block.Header, parent.NextSet.Members)
	s.add(record.Entry{At: seen, Chain: chain.ID, Node: parent.Body.Node, Header: must(record.NewHeader(signed))})
	s.add(record.Entry{At: seen, Chain: chain.ID, Node: parent.Body.Node, Block: &record.Block{
		Block: must(must(block.ToProto()).Marshal()), Results: must(results.Marshal()),
	}})
}

func (s *specimen) ibcHeader(signed *cmttypes.SignedHeader, trusted int64) *ibctm.Header {
	return &ibctm.Header{SignedHeader: signed.ToProto(), TrustedHeight: clienttypes.NewHeight(1, uint64(trusted))}
}

func (s *specimen) trueHeader(height int64) *cmttypes.SignedHeader {
	block := s.main().Block(height)
	return s.sign(s.main(), *block.Header, block.Set.Members)
}

// accept has the linked chain's client accept a header or an accusation.
func (s *specimen) accept(message proto.Message, edit func(*cmttypes.Header)) {
	update := &clienttypes.MsgUpdateClient{ClientId: s.client().ID, ClientMessage: must(codectypes.NewAnyWithValue(message))}
	s.extend(s.link(), forgery{tx: txOf(update), edit: edit})
}

var tookEffect = &channeltypes.MsgRecvPacketResponse{Result: channeltypes.SUCCESS}

func event(kind string, pairs ...string) abci.Event {
	e := abci.Event{Type: kind}
	for pair := range slices.Chunk(append(pairs, "msg_index", "0"), 2) {
		e.Attributes = append(e.Attributes, abci.EventAttribute{Key: pair[0], Value: pair[1]})
	}
	return e
}

// nextSend tells of a packet like the channel's last, with other data and a distant deadline.
func nextSend(channel *history.Channel, data []byte, sequence int) abci.Event {
	last, ordering := channel.Sends[len(channel.Sends)-1].Sent.Packet, channeltypes.UNORDERED
	if channel.Ordered {
		ordering = channeltypes.ORDERED
	}
	return event("send_packet",
		"packet_data_hex", hex.EncodeToString(data), "packet_sequence", strconv.Itoa(sequence),
		"packet_src_port", last.SourcePort, "packet_src_channel", last.SourceChannel,
		"packet_dst_port", last.DestinationPort, "packet_dst_channel", last.DestinationChannel,
		"packet_timeout_timestamp", strconv.FormatUint(last.TimeoutTimestamp+uint64(time.Hour), 10),
		"packet_channel_ordering", ordering.String())
}
