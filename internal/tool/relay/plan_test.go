package relay

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

func describe(pendingMsgs []pendingMsg) string {
	var words []string
	for _, e := range pendingMsgs {
		words = append(words, fmt.Sprint([]string{"recv", "ack", "timeout", "close"}[e.kind], e.packet.sequence))
	}
	return strings.Join(words, " ")
}

func TestPlan(t *testing.T) {
	type list = []uint64
	ordered := lane{ordered: true}
	for name, c := range map[string]struct {
		backlog
		expired, unknown list
		want             string
	}{
		"unordered goes round what it cannot do": {
			backlog{lane: lane{}, inbound: list{1, 2, 3, 4}, received: list{5, 6}, unreceived: list{7, 8}}, list{2, 8}, list{3, 5}, "recv1 recv4 ack6 timeout8"},
		"ordered stops at an expired packet": {
			backlog{lane: ordered, inbound: list{1, 2, 3}}, list{2}, nil, "recv1"},
		"ordered stops at an unknown packet": {
			backlog{lane: ordered, inbound: list{1, 2, 3}}, nil, list{2}, "recv1"},
		"ordered acknowledges before it closes": {
			backlog{lane: ordered, received: list{1, 2}, unreceived: list{3, 4, 5}}, list{3, 5}, nil, "ack1 ack2 timeout3"},
		"ordered does not close on a missing acknowledgement": {
			backlog{lane: ordered, received: list{1, 2}, unreceived: list{3}}, list{3}, list{2}, "ack1"},
		"ordered does not close on a packet that can still arrive": {
			backlog{lane: ordered, unreceived: list{3, 4}}, list{4}, nil, ""},
		"a closed far end refunds what has not expired": {
			backlog{lane: lane{ordered: true, fromClosed: true, toClosed: true}, unreceived: list{3, 4}}, nil, nil, "timeout3 timeout4"},
		"a closing is confirmed last": {
			backlog{lane: lane{fromClosed: true}, received: list{1}, unreceived: list{2}}, nil, nil, "ack1 timeout2 close0"},
		"a closing waits for acknowledgements": {
			backlog{lane: lane{fromClosed: true}, received: list{1}}, nil, list{1}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			now := clock{time: time.Unix(100, 0)}
			known := func(sequence uint64) (packet, bool) {
				deadline := uint64(now.time.UnixNano()) // the deadline itself is too late
				if !slices.Contains(c.expired, sequence) {
					deadline++
				}
				return packet{sequence: sequence, deadline: channeltypes.Timeout{Timestamp: deadline}}, !slices.Contains(c.unknown, sequence)
			}
			require.Equal(t, c.want, describe(plan(c.backlog, contents{known, known, known}, now, now)))
		})
	}
}

func TestABacklogGoesNearestDeadlineFirst(t *testing.T) {
	sorted := func(l lane) string {
		var pendingMsgs []pendingMsg
		for i, deadline := range []uint64{5, 0, 90, 20, 60, 15} {
			pendingMsgs = append(pendingMsgs, pendingMsg{kind: receive, lane: l, packet: packet{sequence: uint64(i + 1), deadline: channeltypes.Timeout{Timestamp: deadline}}})
		}
		pendingMsgs[5].kind = acknowledge
		urgentFirst(pendingMsgs, clock{time: time.Unix(0, 10)})
		return describe(pendingMsgs)
	}
	require.Equal(t, "recv4 recv5 recv3 recv2 recv1 ack6", sorted(lane{}))
	require.Equal(t, "recv1 recv2 recv3 recv4 recv5 ack6", sorted(lane{ordered: true}))
}

func TestABacklogsRefundsGoAfterItsDeliveriesAndBeforeItsAcknowledgements(t *testing.T) {
	var pendingMsgs []pendingMsg
	for i, kind := range []msgKind{receive, acknowledge, acknowledge, timeOut, timeOut, confirmClose} {
		pendingMsgs = append(pendingMsgs, pendingMsg{kind: kind, packet: packet{sequence: uint64(i + 1), deadline: channeltypes.Timeout{Timestamp: math.MaxUint64 - uint64(i)}}})
	}
	urgentFirst(pendingMsgs, clock{time: time.Unix(0, 10)})
	require.Equal(t, "recv1 timeout4 timeout5 ack2 ack3", describe(pendingMsgs[:5]))
	require.Equal(t, confirmClose, pendingMsgs[5].kind)
}

func TestABusyLaneDoesNotStarveAQuietOne(t *testing.T) {
	pendingMsgs := func(kind msgKind, n uint64) (all []pendingMsg) {
		for i := range n {
			all = append(all, pendingMsg{kind: kind, packet: packet{sequence: i + 1, encoded: make([]byte, 10)}})
		}
		return all
	}
	perLane := [][]pendingMsg{pendingMsgs(receive, 100), nil, pendingMsgs(acknowledge, 1)}
	require.Equal(t, "recv1 ack1 recv2 recv3", describe(fairBatch(perLane, 4, 1000)))
	require.Equal(t, "recv1 ack1", describe(fairBatch(perLane, 4, 5)), "an oversized packet leaves each other lane one turn")
}

func TestABatchIsCutToFitARequest(t *testing.T) {
	msg := &channeltypes.MsgRecvPacket{ProofCommitment: make([]byte, 1000)}
	provenMsgs := []provenMsg{{msg: msg}, {err: errOvertaken}, {msg: msg}, {msg: msg}}
	require.Len(t, fitting(nil, provenMsgs, 4000), 4)
	require.Len(t, fitting([]sdk.Msg{msg}, provenMsgs, 4000), 3)
	require.Len(t, fitting(nil, provenMsgs, 10), 1, "an oversized message goes alone")
}

// A block ends at the first transaction that does not fit. Relays of over half a block left the rest of each empty.
func TestTwoBatchesFitABlockThatHasRefusedOne(t *testing.T) {
	header, packet := []sdk.Msg{&channeltypes.MsgRecvPacket{ProofCommitment: make([]byte, 1000)}}, &channeltypes.MsgRecvPacket{ProofCommitment: make([]byte, 1100)}
	for block := 30_000; block < 250_000; block += 1000 {
		var r room
		for batch := slices.Repeat([]sdk.Msg{packet}, 250); sizeOf(header)+sizeOf(batch) > block; batch = batch[:len(batch)/2] {
			r.refused(header, batch)
		}
		require.LessOrEqual(t, r.bytes()-sizeOf(header), block/2+1100)
		require.Greater(t, r.bytes()-sizeOf(header), block/5)
	}
}

func TestAPlanLeavesOutWhatIsUnderWayAndAllThatMustFollowIt(t *testing.T) {
	besides := func(l, other lane, kinds ...msgKind) string {
		var planned []pendingMsg
		for i, kind := range kinds {
			planned = append(planned, pendingMsg{kind: kind, lane: l, packet: packet{sequence: uint64(i + 1)}})
		}
		return describe((&delivery{msgs: []pendingMsg{{kind: acknowledge, lane: other, packet: packet{sequence: 1}}}}).besides(l, planned))
	}
	ordered, elsewhere := lane{ordered: true}, lane{to: ibcclient.ChannelEnd{ID: "channel-9"}}
	require.Equal(t, "ack2", besides(lane{}, lane{}, acknowledge, acknowledge))
	require.Equal(t, "recv1 ack2", besides(lane{}, lane{}, receive, acknowledge))
	require.Empty(t, besides(ordered, ordered, acknowledge, timeOut))
	require.Empty(t, besides(lane{fromClosed: true}, lane{}, acknowledge, confirmClose))
	require.Equal(t, "ack1 timeout2", besides(ordered, elsewhere, acknowledge, timeOut))
}
