package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdktx "github.com/cosmos/cosmos-sdk/types/tx"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"

	"example.org/changeover/x/changeover/types"
)

var testRoute = Route{CounterpartyPort: "transfer", CounterpartyChannel: "channel-7", Connection: "connection-0"}

func testPacket(acknowledged bool, sequence uint64) Packet {
	packet := Packet{
		ID:    PacketID{Acknowledged: acknowledged, Port: "transfer", Channel: "channel-0", Sequence: sequence},
		Route: testRoute, Data: fmt.Appendf(nil, "payload %d", sequence), TimeoutTimestamp: 1 << 62,
	}
	if acknowledged {
		packet.Acknowledgement = []byte(`{"result":"AQ=="}`)
	}
	return packet
}

var testV2Route = Route{CounterpartyChannel: "08-wasm-7"}

func testV2Packet(acknowledged bool, sequence uint64) Packet {
	packet := testPacket(acknowledged, sequence)
	packet.ID.Port, packet.ID.Channel, packet.Route = "", "07-tendermint-3", testV2Route
	packet.Envelope = &Envelope{"transfer", "transfer", "ics20-1", "application/json"}
	return packet
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// receivedData is the data in the result of a delivery that took effect. Both versions of IBC write it alike.
var receivedData = must((&sdk.TxMsgData{MsgResponses: []*codectypes.Any{
	must(codectypes.NewAnyWithValue(&channelv2.MsgRecvPacketResponse{Result: channelv2.SUCCESS})),
}}).Marshal())

// deliveryTx is a transaction, in the SDK's format, that delivers a packet.
func deliveryTx(packet Packet) []byte {
	message := must(codectypes.NewAnyWithValue(&channeltypes.MsgRecvPacket{Packet: packet.ibc()}))
	if packet.ID.isV2() {
		message = must(codectypes.NewAnyWithValue(&channelv2.MsgRecvPacket{Packet: packet.v2()}))
	}
	body := must((&sdktx.TxBody{Messages: []*codectypes.Any{message}}).Marshal())
	return must((&sdktx.TxRaw{BodyBytes: body}).Marshal())
}

// firstLate is the first sequence whose delivery writes no acknowledgement.
const firstLate = 1 << 20

func receipt(packet Packet) abci.Event {
	event := packet.event()
	event.Type = channeltypes.EventTypeRecvPacket
	return event
}

type chainState struct {
	height      int64
	commitments map[PacketID][]byte
	handoffs    []Handoff
	swapped     bool // by the latest block
	punished    int
}

func (s chainState) hash() []byte {
	hash := sha256.Sum256(fmt.Append(nil, s.height, len(s.commitments), s.punished))
	return hash[:]
}

// chainApp is the least application that has packets, handoffs and pruning. Its transactions are a
// delivery, "send N", "send-later N" (from the block's own logic), "reply N", "reply-later N", "clear N", and "swap OLD NEW".
// After N, "v2" asks for a packet of IBC v2.
type chainApp struct {
	abci.BaseApplication
	unbonding    time.Duration
	retain       atomic.Int64
	failCommit   atomic.Bool
	priorities   map[int64]*types.ProposerPriorities
	listingTakes time.Duration // to list the channels
	beforeBlock  func()        // may be nil

	mutex     sync.Mutex
	committed []chainState // the last is the latest
	executed  chainState
}

func (app *chainApp) state() chainState {
	app.mutex.Lock()
	defer app.mutex.Unlock()
	return app.committed[len(app.committed)-1]
}

func (app *chainApp) stateAt(height int64) chainState {
	app.mutex.Lock()
	defer app.mutex.Unlock()
	return app.committed[height-app.committed[0].height]
}

func (app *chainApp) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	if state := app.state(); state.height > 0 {
		return &abci.ResponseInfo{LastBlockHeight: state.height, LastBlockAppHash: state.hash()}, nil
	}
	return &abci.ResponseInfo{}, nil
}

func (app *chainApp) FinalizeBlock(_ context.Context, block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if app.beforeBlock != nil {
		app.beforeBlock()
	}
	state := app.state()
	state.height, state.punished = block.Height, state.punished+len(block.Misbehavior)
	state.commitments = maps.Collect(maps.All(state.commitments))
	if state.swapped {
		state.handoffs, state.swapped = append(slices.Clone(state.handoffs), Handoff{block.Height, block.Hash}), false
	}
	results := &abci.ResponseFinalizeBlock{}
	for _, tx := range block.Txs {
		results.TxResults = append(results.TxResults, state.execute(tx, results))
	}
	app.executed, results.AppHash = state, state.hash()
	return results, nil
}

func (s *chainState) execute(tx []byte, block *abci.ResponseFinalizeBlock) *abci.ExecTxResult {
	result := &abci.ExecTxResult{GasUsed: int64(len(tx))}
	emit := func(events *[]abci.Event, packet Packet) {
		s.commitments[packet.ID], *events = packet.commitment(), append(*events, packet.event())
	}
	verb, rest, _ := strings.Cut(string(tx), " ")
	var sequence uint64
	_, _ = fmt.Sscan(rest, &sequence)
	packetOf := testPacket
	if strings.HasSuffix(rest, " v2") {
		packetOf = testV2Packet
	}
	switch verb {
	case "send":
		emit(&result.Events, packetOf(false, sequence))
	case "pay-and-send":
		result.Events = append(result.Events, abci.Event{Type: "transfer", Attributes: []abci.EventAttribute{{Key: "amount", Value: "5stake"}}})
		emit(&result.Events, packetOf(false, sequence))
	case "send-later":
		emit(&block.Events, packetOf(false, sequence))
	case "reply":
		emit(&result.Events, packetOf(true, sequence))
	case "reply-later":
		emit(&block.Events, packetOf(true, sequence))
	case "clear":
		delete(s.commitments, packetOf(false, sequence).ID)
	case "swap":
		var outgoing, incoming []byte
		_, _ = fmt.Sscanf(rest, "%x %x", &outgoing, &incoming)
		block.ValidatorUpdates = []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(outgoing, 0), abci.Ed25519ValidatorUpdate(incoming, 100)}
		s.swapped = true
	default:
		for _, packet := range deliveredBy(tx, receivedData) {
			result.Data = receivedData
			if packet.id.isV2() {
				packetOf = testV2Packet
			}
			if ack := packetOf(true, packet.id.Sequence); packet.id.Sequence < firstLate {
				emit(&result.Events, ack)
			} else {
				result.Events = append(result.Events, receipt(ack))
			}
		}
	}
	return result
}

func (app *chainApp) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if app.failCommit.CompareAndSwap(true, false) {
		return nil, context.Canceled
	}
	app.mutex.Lock()
	defer app.mutex.Unlock()
	app.committed = append(app.committed, app.executed)
	return &abci.ResponseCommit{RetainHeight: app.retain.Load()}, nil
}

func (app *chainApp) UnbondingPeriod(context.Context) (time.Duration, error) {
	return app.unbonding, nil
}

func (app *chainApp) Handoffs(context.Context) ([]Handoff, error) { return app.state().handoffs, nil }

func (app *chainApp) Priorities(_ context.Context, height int64) (*types.ProposerPriorities, error) {
	return app.priorities[height], nil
}

func (app *chainApp) Channels(context.Context) ([]ChannelEnd, error) {
	time.Sleep(app.listingTakes)
	return []ChannelEnd{{Port: "transfer", ID: "channel-0", Route: testRoute}, {ID: testV2Packet(false, 1).ID.Channel, Route: testV2Route}}, nil
}

func (app *chainApp) RouteOf(_ context.Context, id PacketID) (Route, error) {
	if app.state().commitments[id] == nil {
		return Route{}, errNotHeld
	}
	return testRoute, nil
}

func (app *chainApp) SentBy(tx, _ []byte) (sends []PacketID) {
	state := chainState{commitments: map[PacketID][]byte{}}
	for _, packet := range packetsIn(state.execute(tx, &abci.ResponseFinalizeBlock{}).Events) {
		sends = append(sends, packet.ID)
	}
	return sends
}

func (app *chainApp) Commitments(_ context.Context, like PacketID, visit func(map[PacketID][]byte) error) error {
	page := maps.Clone(app.state().commitments)
	maps.DeleteFunc(page, func(id PacketID, _ []byte) bool {
		return id.Acknowledged != like.Acknowledged || id.Channel != like.Channel
	})
	for ids := range slices.Chunk(inOrder(page), PageSize) {
		part := map[PacketID][]byte{}
		for _, id := range ids {
			part[id] = page[id]
		}
		if err := visit(part); err != nil {
			return err
		}
	}
	return nil
}
