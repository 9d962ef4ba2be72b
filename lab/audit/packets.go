package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func packets() Group {
	return Group{"Packets settle exactly once", []Check{
		{ID: "3.1", Title: "At most one receipt or refund, never both", run: (*auditor).settlesAtMostOnce},
		{ID: "3.2", Title: "Every packet settles, and is cleared", run: (*auditor).packetsSettle},
		{ID: "3.3", Title: "Each receipt and refund matches its send", run: (*auditor).stepsMatchSends},
		{ID: "3.4", Title: "No receipt after the deadline", run: (*auditor).receiptsAreInTime},
		{ID: "3.5", Title: "Each timeout is proven", run: (*auditor).timeoutsAreProven},
		{ID: "3.6", Title: "Sequences have no gap or repeat", run: (*auditor).sequencesRun},
		{ID: "3.7", Title: "Escrow, vouchers and supply add up", run: func(a *auditor) { a.valueIsConserved(); a.inheritanceIsUntouched("bank") }},
		{ID: "3.8", Title: "A packet with time to spare is received", run: func(a *auditor) { a.timelyPacketsArrive(); a.transfersAreDelivered() }},
	}}
}

func (a *auditor) settlesAtMostOnce() {
	for _, packet := range a.Packets {
		refunds := packet.Refunds()
		switch {
		case len(packet.Receipts) > 1:
			a.failf("%s was received %d times", packet, len(packet.Receipts))
		case len(packet.Receipts) > 0 && len(packet.Timeouts) > 0, packet.Delivery() != nil && len(refunds) > 0:
			a.failf("%s was both received, at height %d, and refunded, at height %d", packet, packet.Receipts[0].Block.Height, refunds[0].Block.Height)
		case len(packet.Acks)+len(packet.Timeouts) > 1:
			a.failf("%s was refunded or cleared %d times", packet, len(packet.Acks)+len(packet.Timeouts))
		}
		for _, duplicate := range packet.Duplicates {
			if len(duplicate.Events) > 0 { // only those that tell of a change are kept
				a.failf("a duplicate of %s changed something at height %d", packet, duplicate.Block.Height)
			}
		}
	}
}

func (a *auditor) linkOf(packet *history.Packet) *history.Link {
	for _, link := range a.links {
		if link.Peer == packet.From || link.Peer == packet.To {
			return link
		}
	}
	if len(a.links) == 0 {
		return nil
	}
	return a.links[0] // the chain sent it to itself
}

func (a *auditor) packetsSettle() {
	due := map[*history.Link]time.Time{}
	for _, link := range a.links {
		if a.live(link) {
			due[link] = link.DrainStart().Add(a.Drain())
		}
	}
	for _, packet := range a.Packets {
		deadline, live := due[a.linkOf(packet)]
		if !live || packet.Sent == nil {
			continue
		}
		// Chains send packets of their own for ever. One from after the load gets a drain to itself.
		if sent := packet.Sent.Block.Seen; a.Payment(packet.Sent.Tx) == nil && sent.After(a.Marked(record.LoadEnded)) {
			if deadline = history.Latest(deadline, sent.Add(a.Drain())); deadline.After(a.End()) {
				continue
			}
		}
		received, channel := history.FirstSeen(packet.Receipts), packet.Source()
		cleared := history.Earliest(history.FirstSeen(packet.Acks), history.FirstSeen(packet.Timeouts))
		switch {
		case cleared.Before(deadline):
		case received.After(deadline):
			a.failf("%s, sent at height %d, was neither received nor refunded by the end of the drain", packet, packet.Sent.Block.Height)
		case !channel.Ordered || channel.Closed == nil:
			a.failf("%s was received, but not cleared at its source by the end of the drain", packet)
		}
	}
}

func (a *auditor) stepsMatchSends() {
	a.everySendIsKnown()
	for _, packet := range a.Packets {
		for _, step := range slices.Concat(packet.Receipts, packet.Acks, packet.Timeouts) {
			if packet.Sent == nil {
				if step.Block.Seen.Before(a.End()) {
					a.failf("%s settled at height %d, but no verified block sent it", packet, step.Block.Height)
				}
			} else if err := a.matchesSend(packet, step); err != nil {
				a.failf("%s, at height %d: %v", packet, step.Block.Height, err)
			}
		}
	}
}

// everySendIsKnown ties the events that tell of sends, which no header covers, to the signed
// messages and the results that headers do.
func (a *auditor) everySendIsKnown() {
	sent := map[record.Hash][]*history.Packet{}
	for _, packet := range a.Packets {
		if packet.Sent != nil {
			sent[packet.Sent.Tx] = append(sent[packet.Sent.Tx], packet)
		}
	}
	for _, chain := range a.Chains {
		for block, message := range chain.Messages() {
			matches := sendAskedFor(message.Body)
			if matches == nil {
				continue
			}
			var response transfer.MsgTransferResponse // all three have the same shape
			if response.Unmarshal(message.Response) != nil || !slices.ContainsFunc(sent[message.Tx], func(packet *history.Packet) bool {
				return packet.Sequence == response.Sequence && matches(packet)
			}) {
				a.failf("transaction %X in %s block %d sent no packet that matches it", message.Tx[:6], chain.ID, block.Height)
			}
		}
	}
}

// sendAskedFor returns a test for the packet that a message must send, or nil if it sends none.
func sendAskedFor(message any) func(*history.Packet) bool {
	switch msg := message.(type) {
	case *transfer.MsgTransfer:
		return func(packet *history.Packet) bool { return carries(packet, msg) }
	case *icacontroller.MsgSendTx:
		return func(*history.Packet) bool { return true }
	case *channelv2.MsgSendPacket:
		return func(packet *history.Packet) bool {
			asked := channelv2.NewPacket(packet.Sequence, msg.SourceClient, packet.Source().RemoteID, msg.TimeoutTimestamp, msg.Payloads...)
			return packet.Channel == msg.SourceClient && bytes.Equal(packet.Sent.Commitment, channelv2.CommitPacket(asked))
		}
	}
	return nil
}

func carries(packet *history.Packet, msg *transfer.MsgTransfer) bool {
	deadline := msg.TimeoutTimestamp
	if packet.Sent.IsV2 {
		deadline = history.Nanoseconds(deadline)
	}
	value, ok := packet.Value()
	return ok && packet.Channel == msg.SourceChannel && value.Sender == msg.Sender && value.Receiver == msg.Receiver &&
		value.Sent.String() == msg.Token.String() && packet.Sent.Packet.TimeoutTimestamp == deadline
}

func (a *auditor) matchesSend(packet *history.Packet, step *history.Step) error {
	if step.Packet.String() != packet.Sent.Packet.String() || !bytes.Equal(step.Commitment, packet.Sent.Commitment) {
		return errors.New("it is not the packet that was sent")
	}
	value, isTransfer := packet.Value()
	account, owed := value.Sender, value.Sent
	var err error
	switch step.Kind {
	case history.Receipt:
		account, owed = value.Receiver, value.Received
		if err = a.proves(step, packet.From); step.Rejected {
			owed = sdk.Coin{}
		}
	case history.Ack:
		if err = a.proves(step, packet.To); !step.Rejected {
			owed = sdk.Coin{}
		}
	default: // 3.5 judges a timeout's proof
	}
	credited, expected := step.Credited(account).String(), ""
	if owed.Denom != "" {
		expected = owed.String()
	}
	if err == nil && isTransfer && credited != expected {
		return fmt.Errorf("%s was credited %q, not %q", account, credited, expected)
	}
	return err
}

// provenValue follows a relayer's proof to the signed root of one of a chain's verified headers.
func provenValue(chain *history.Chain, at clienttypes.Height, key, proof []byte) ([]byte, error) {
	header := chain.Block(int64(at.RevisionHeight))
	if header == nil {
		return nil, fmt.Errorf("its proof rests on %s height %d, which is no verified block", chain.ID, at.RevisionHeight)
	}
	return verify.Relayed(header.AppHash, "ibc", key, proof)
}

func (a *auditor) proves(step *history.Step, chain *history.Chain) error {
	if a.restsBeyondTheRecord(step, chain) {
		return nil
	}
	value, err := provenValue(chain, step.Proof.Height, step.Proof.Key, step.Proof.Bytes)
	if err == nil && !bytes.Equal(value, step.Proof.Value) {
		return errors.New("its proof is of something else")
	}
	return err
}

// restsBeyondTheRecord reports whether a step came after the drain, on the word of a header later
// than the last that was fetched.
func (a *auditor) restsBeyondTheRecord(step *history.Step, chain *history.Chain) bool {
	return int64(step.Proof.Height.RevisionHeight) > chain.Tip() && step.Block.Seen.After(a.End())
}

// expired reports whether a block of the destination is at or past a packet's deadline.
func expired(packet channeltypes.Packet, block *history.Block) bool {
	height := clienttypes.NewHeight(clienttypes.ParseChainID(block.ChainID), uint64(block.Height))
	return !packet.TimeoutHeight.IsZero() && height.GTE(packet.TimeoutHeight) ||
		packet.TimeoutTimestamp != 0 && uint64(block.Time.UnixNano()) >= packet.TimeoutTimestamp
}

func (a *auditor) receiptsAreInTime() {
	for _, packet := range a.Packets {
		for _, receipt := range packet.Receipts {
			if expired(receipt.Packet, receipt.Block) {
				a.failf("%s was received at height %d, at or past its deadline", packet, receipt.Block.Height)
			}
		}
	}
}

func (a *auditor) timeoutsAreProven() {
	for _, packet := range a.Packets {
		for _, timeout := range packet.Timeouts {
			if err := a.timeoutIsProven(packet, timeout); err != nil {
				a.failf("%s timed out at height %d, but %v", packet, timeout.Block.Height, err)
			}
		}
	}
}

func (a *auditor) timeoutIsProven(packet *history.Packet, step *history.Step) error {
	at := step.Proof.Height
	if a.restsBeyondTheRecord(step, packet.To) {
		return nil
	}
	if msg, onClose := step.Body.(*channeltypes.MsgTimeoutOnClose); onClose {
		var end channeltypes.Channel
		value, err := provenValue(packet.To, at, host.ChannelKey(step.Packet.DestinationPort, step.Packet.DestinationChannel), msg.ProofClose)
		if err != nil || end.Unmarshal(value) != nil || end.State != channeltypes.CLOSED {
			return cmp.Or(err, errors.New("its channel is not proven closed"))
		}
	} else if header := packet.To.Block(int64(at.RevisionHeight)); header != nil && !expired(step.Packet, header) {
		return fmt.Errorf("its proof is from %s height %d, before the deadline", packet.To.ID, header.Height)
	}
	return unreceived(packet, step)
}

func unreceived(packet *history.Packet, timeout *history.Step) error {
	sent, key, ordered := timeout.Packet, timeout.Proof.Key, packet.Source().Ordered
	if ordered {
		key = host.NextSequenceRecvKey(sent.DestinationPort, sent.DestinationChannel)
	}
	value, err := provenValue(packet.To, timeout.Proof.Height, key, timeout.Proof.Bytes)
	if err != nil {
		return err
	}
	if !ordered && value == nil || ordered && len(value) == 8 && binary.BigEndian.Uint64(value) <= sent.Sequence {
		return nil
	}
	return errors.New("its proof does not show it unreceived")
}

func (a *auditor) sequencesRun() {
	receipts, acks := map[*history.Channel][]*history.Step{}, map[*history.Channel][]*history.Step{}
	for _, packet := range a.Packets {
		channel := packet.Source()
		receipts[channel] = append(receipts[channel], packet.Receipts...)
		acks[channel] = append(acks[channel], packet.Acks...)
	}
	for _, chain := range a.Chains {
		for _, channel := range chain.ChannelList() {
			for i, packet := range channel.Sends {
				if packet.Sequence != uint64(i+1) {
					a.failf("send %d on %s has sequence %d", i+1, channel, packet.Sequence)
					break
				}
			}
			if channel.Ordered {
				a.stepsRun(channel, "receipt", receipts[channel])
				a.stepsRun(channel, "acknowledgement", acks[channel])
			}
		}
	}
}

func (a *auditor) stepsRun(channel *history.Channel, kind string, steps []*history.Step) {
	slices.SortFunc(steps, func(x, y *history.Step) int { return cmp.Compare(x.Order, y.Order) })
	for i, step := range steps {
		if step.Packet.Sequence != uint64(i+1) {
			a.failf("%s %d on the ordered channel %s is of sequence %d", kind, i+1, channel, step.Packet.Sequence)
			return
		}
	}
}

// amountIn reads an amount as the bank stores it. It keeps nothing for zero.
func amountIn(answer *history.Answer) sdkmath.Int {
	amount := sdkmath.ZeroInt()
	if len(answer.Response.Value) > 0 && amount.Unmarshal(answer.Response.Value) != nil {
		return sdkmath.NewInt(-1)
	}
	return amount
}

func (a *auditor) valueIsConserved() {
	for _, pot := range a.Pots() {
		if pot.FirstUsed() < a.tipAtEndOfLoad(pot.Chain) {
			a.finalState(pot.Chain, pot.Key, pot.Name)
		}
		for _, answer := range pot.Chain.Proven(pot.Key) {
			if height := answer.Response.Height; !amountIn(answer).Equal(pot.After(height)) {
				a.failf("%s is %s at height %d, where its packets add up to %s", pot.Name, amountIn(answer), height, pot.After(height))
				break
			}
		}
	}
	for _, chain := range a.Chains {
		for _, denom := range chain.Denoms() {
			a.supplyIsConserved(chain, denom)
		}
	}
}

func (a *auditor) timelyPacketsArrive() {
	spare := history.Bound + a.normalDelivery()
	for _, packet := range a.Packets {
		if packet.Sent == nil || len(packet.Receipts) > 0 {
			continue
		}
		link := a.linkOf(packet)
		if link == nil {
			continue
		}
		a.live(link) // for its caveat: a packet is judged by the time for which the link did work
		chance := history.Span{From: packet.Sent.Block.Seen, To: history.Earliest(a.lastChance(packet), a.End())}
		for _, working := range link.Working {
			if had := working.Overlap(chance); had > spare && !a.leftIdle(link) {
				a.failf("%s was not received, though it had a working relayer for %.0f s", packet, had.Seconds())
				break
			}
		}
	}
}

// transfersAreDelivered keeps a chain from passing by turning transfers away. Those of the load give it no reason to.
func (a *auditor) transfersAreDelivered() {
	for _, packet := range a.Packets {
		if packet.Sent == nil || len(packet.Receipts) == 0 || packet.Delivery() != nil || a.Payment(packet.Sent.Tx) == nil {
			continue
		}
		if _, isTransfer := packet.Value(); isTransfer {
			a.failf("%s is a valid transfer, and %s rejected it at height %d", packet, packet.To.ID, packet.Receipts[0].Block.Height)
		}
	}
}

// lastChance is when a packet could no longer be received. On an ordered channel it never had a
// chance if an earlier one never arrived.
func (a *auditor) lastChance(packet *history.Packet) time.Time {
	if channel := packet.Source(); channel.Ordered {
		for _, earlier := range channel.Sends {
			if len(earlier.Receipts) == 0 && earlier.Sequence < packet.Sequence {
				return packet.Sent.Block.Seen // the earlier one is judged instead
			}
		}
	}
	sent, deadline := packet.Sent.Packet, history.Never
	if sent.TimeoutTimestamp != 0 && sent.TimeoutTimestamp < uint64(history.Never.UnixNano()) {
		deadline = time.Unix(0, int64(sent.TimeoutTimestamp))
	}
	if end := packet.To.Channels[sent.DestinationChannel]; sent.DestinationPort == consumerPort && a.closedOnLeaving(end) {
		deadline = history.Earliest(deadline, end.Closed.Seen)
	}
	return history.Earliest(deadline, packet.To.SeenAt(int64(sent.TimeoutHeight.RevisionHeight)))
}

// normalDelivery is the median time to a receipt before any plan, or zero if there was none.
func (a *auditor) normalDelivery() time.Duration {
	var times []time.Duration
	planned := a.Marked(record.PlanApproved)
	for _, packet := range a.Packets {
		if received := history.FirstSeen(packet.Receipts); packet.Sent != nil && received.Before(planned) {
			times = append(times, received.Sub(packet.Sent.Block.Seen))
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}
