package archive

import (
	"slices"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
)

// servedHistory returns a store of a few blocks and packets, and the header above them.
func servedHistory(t testing.TB) (*store, *cmt.Header) {
	s, h := must(openStore(dbm.NewMemDB())), newHistory(4)
	h.churnEvery = 2
	require.NoError(t, s.apply(func(c *change) {
		for range 3 {
			c.putBlock(h.next())
		}
		emission, _, _ := provenDelivery()
		c.putEmission(emission)
	}))
	return s, h.next().header
}

func decoded(response *Response) *Response {
	var again Response
	if err := again.Unmarshal(must(response.Marshal())); err != nil {
		panic(err)
	}
	return &again
}

func verifyResponse(response *Response, trustedChild *cmt.Header) error {
	blocks, err := response.lightBlocks()
	if err != nil {
		return err
	}
	return verifyAncestors(trustedChild, blocks)
}

func TestEveryLieAboutABlockIsCaught(t *testing.T) {
	s, child := servedHistory(t)
	honest := must(s.answer(&Request{Top: 3, Count: 10}))
	require.Len(t, honest.Blocks, 3)
	require.Len(t, honest.Sets, 2)
	require.NoError(t, verifyResponse(decoded(honest), child))

	evidence := must(cmt.EvidenceToProto(must(cmt.NewMockDuplicateVoteEvidence(1, child.Time, testChainID))))
	hollow := cmtproto.Evidence{Sum: &cmtproto.Evidence_LightClientAttackEvidence{
		LightClientAttackEvidence: &cmtproto.LightClientAttackEvidence{ConflictingBlock: &cmtproto.LightBlock{}},
	}}
	for name, lie := range map[string]func(*Response, *Block){
		"app hash":        func(_ *Response, b *Block) { b.Header.AppHash[0]++ },
		"round":           func(_ *Response, b *Block) { b.Commit.Round++ },
		"parts":           func(_ *Response, b *Block) { b.Commit.Parts.Total++ },
		"last signature":  func(_ *Response, b *Block) { b.Commit.Signatures[3][0]++ },
		"vote time":       func(_ *Response, b *Block) { b.Commit.Nanos[3]++ },
		"impossible time": func(_ *Response, b *Block) { b.Commit.Seconds[3] = 1 << 60 },
		"vote withheld":   func(_ *Response, b *Block) { b.Commit.Flags[3] = byte(cmt.BlockIDFlagAbsent) },
		"votes cut short": func(_ *Response, b *Block) { b.Commit.Signatures = b.Commit.Signatures[:3] },
		"priorities":      func(_ *Response, b *Block) { b.Priorities = append(b.Priorities, 0) },
		"evidence":        func(_ *Response, b *Block) { b.Evidence.Evidence = append(b.Evidence.Evidence, *evidence) },
		"hollow evidence": func(_ *Response, b *Block) { b.Evidence.Evidence = append(b.Evidence.Evidence, hollow) },
		"power":           func(r *Response, _ *Block) { r.Sets[0].Validators[1].VotingPower++ },
		"missing key":     func(r *Response, _ *Block) { r.Sets[0].Validators[1].PubKey = nil },
		"missing set":     func(r *Response, _ *Block) { r.Sets = r.Sets[:1] },
		"missing block":   func(r *Response, _ *Block) { r.Blocks = slices.Delete(r.Blocks, 1, 2) },
	} {
		response := decoded(honest)
		lie(response, &response.Blocks[1])
		require.Error(t, verifyResponse(response, child), name)
	}
}

func TestAKeyThatSignsAnythingDoesNotVouchForTheRound(t *testing.T) {
	block := newHistory(4).next()
	identity := append([]byte{1}, make([]byte, 31)...)
	block.signers.validators[0].PubKey = ed25519.PubKey(identity)
	block.commit.Signatures[0].Signature = append(slices.Clone(identity), make([]byte, 32)...)
	require.True(t, block.roundIsSigned())
	block.commit.Round = 5
	require.False(t, block.roundIsSigned())
}

func TestABlockAloneNeedsItsHashAndAQuorum(t *testing.T) {
	h := newHistory(4)
	block := h.next()
	require.NoError(t, block.verifyAlone(block.header.Hash()))
	require.Error(t, block.verifyAlone(h.next().header.Hash()))
	block.commit.Signatures[0] = cmt.NewCommitSigAbsent()
	require.Error(t, block.verifyAlone(block.header.Hash()))
}

// provenDelivery returns an acknowledgement with the headers that prove it. The same block holds a
// failed transaction that tried to deliver a forged packet.
func provenDelivery() (emission Emission, header, child *cmt.Header) {
	ack := testPacket(true, 1)
	block := &abci.RequestFinalizeBlock{Height: 2, Txs: [][]byte{deliveryTx(forged(ack)), deliveryTx(ack), []byte("other")}}
	results := []*abci.ExecTxResult{{Code: 1}, {Events: []abci.Event{ack.event()}}, {}}
	emissions := must(emissionsOf(block, &abci.ResponseFinalizeBlock{TxResults: results}))
	return emissions[0], &cmt.Header{DataHash: cmt.ToTxs(block.Txs).Hash()}, &cmt.Header{LastResultsHash: cmt.NewResults(results).Hash()}
}

func forged(packet Packet) Packet {
	packet.Data = []byte("forged")
	return packet
}

func TestNoLieAboutAnAcknowledgementIsAccepted(t *testing.T) {
	ack := testPacket(true, 1)
	accepted := func(lie func(*Emission)) []Packet {
		emission, header, child := provenDelivery()
		if lie(&emission); emission.Tx != nil && emission.Tx.verify(header, child) != nil {
			return nil
		}
		packets, _ := provenPackets(emission.Packets, emission.Tx, testRoute, map[PacketID][]byte{ack.ID: ack.commitment()})
		return packets
	}
	require.Equal(t, []Packet{ack}, accepted(func(*Emission) {}))
	require.Equal(t, []Packet{ack}, accepted(func(e *Emission) { e.Packets[0].Route.Connection = "connection-9" }))

	txs := cmt.Txs{deliveryTx(forged(ack)), deliveryTx(ack), []byte("other")}
	for name, lie := range map[string]func(*Emission){
		"reply":          func(e *Emission) { e.Packets[0].Acknowledgement = []byte("error") },
		"data":           func(e *Emission) { e.Packets[0] = forged(ack) },
		"timeout":        func(e *Emission) { e.Packets[0].TimeoutTimestamp++ },
		"not asked for":  func(e *Emission) { e.Packets[0].ID.Sequence++ },
		"no transaction": func(e *Emission) { e.Packets[0], e.Tx = forged(ack), nil },
		"forged tx":      func(e *Emission) { e.Packets[0], e.Tx.Bytes = forged(ack), txs[0] },
		"failed tx": func(e *Emission) {
			proof := txs.Proof(0).Proof
			e.Packets[0], e.Tx.Bytes, e.Tx.Proof = forged(ack), txs[0], *proof.ToProto()
		},
	} {
		require.Empty(t, accepted(lie), name)
	}
}

func TestLongListsAreRefusedBeforeDecoding(t *testing.T) {
	for i, message := range []Message{
		{Request: &Request{Packets: make([]PacketID, maxPackets+1)}},
		{Response: &Response{Blocks: make([]Block, maxBlocks+1)}},
		{Response: &Response{Sets: make([]Members, 2*maxBlocks+1)}},
		{Response: &Response{Emissions: make([]Emission, maxPackets+1)}},
		{Response: &Response{Emissions: []Emission{{Packets: make([]Packet, maxPackets)}, {Packets: make([]Packet, 1)}}}},
	} {
		require.ErrorContains(t, checkListLimits(must(message.Marshal())), "at most", i)
	}
}

// A peer needs no invitation to send a response, so any peer can make any node decode one.
func TestNoMessageDecodesToManyTimesItsSize(t *testing.T) {
	for name, path := range map[string][]protowire.Number{
		"validators":           {2, 3, 1},
		"signatures":           {2, 2, 2, 6},
		"evidence":             {2, 2, 3, 1},
		"forged signatures":    {2, 2, 3, 1, 2, 1, 1, 2, 4},
		"forged validators":    {2, 2, 3, 1, 2, 1, 2, 1},
		"byzantine validators": {2, 2, 3, 1, 2, 3},
		"aunts":                {2, 4, 2, 2, 4},
		"aunts of the result":  {2, 4, 2, 6, 4},
	} {
		field := func(number protowire.Number, content []byte) []byte {
			return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
		}
		message := slices.Repeat(field(path[len(path)-1], nil), 1<<20)
		for _, number := range slices.Backward(path[:len(path)-1]) {
			message = field(number, message)
		}
		require.ErrorContains(t, checkListLimits(message), "at most", name)
	}
}

// FuzzMessage checks that nothing from a peer causes a panic, and that no false block verifies.
func FuzzMessage(f *testing.F) {
	s, child := servedHistory(f)
	ack := testPacket(true, 1)
	_, header, resultsHeader := provenDelivery()
	for _, request := range []*Request{{Top: 3, Count: 3}, {Packets: []PacketID{ack.ID}}} {
		f.Add(must((&Message{Request: request}).Marshal()))
		f.Add(must((&Message{Response: must(s.answer(request))}).Marshal()))
	}
	f.Fuzz(func(t *testing.T, bytes []byte) {
		var message Message
		if checkListLimits(bytes) != nil || message.Unmarshal(bytes) != nil {
			return
		}
		if message.Request != nil {
			must(s.answer(message.Request))
		}
		if message.Response == nil {
			return
		}
		if blocks, err := message.Response.lightBlocks(); err == nil && verifyAncestors(child, blocks) == nil {
			for i, block := range blocks {
				require.Equal(t, must(s.lightBlock(child.Height-1-int64(i))).commit.ToProto(), block.commit.ToProto())
			}
		}
		for _, emission := range message.Response.Emissions {
			if emission.Tx != nil {
				_ = emission.Tx.verify(header, resultsHeader)
			}
			_, _ = provenPackets(emission.Packets, emission.Tx, testRoute, map[PacketID][]byte{ack.ID: ack.commitment()})
		}
	})
}
