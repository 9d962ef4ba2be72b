package history

import (
	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
)

// Value is what a transfer packet carries.
type Value struct {
	Sender, Receiver string
	Sent, Received   sdk.Coin // as the source and the destination name it
	Returning        bool     // it is a voucher on its way home
}

// Value returns what the packet was sent with, if it is a transfer.
func (p *Packet) Value() (Value, bool) {
	if p.Sent == nil || p.Sent.Packet.SourcePort != transfer.PortID {
		return Value{}, false
	}
	data, err := transfer.UnmarshalPacketData(p.Sent.Packet.Data, transfer.V1, p.Sent.Encoding)
	amount, ok := sdkmath.NewIntFromString(data.Token.Amount)
	if err != nil || !ok {
		return Value{}, false
	}
	packet, denom := p.Sent.Packet, data.Token.Denom
	value := Value{
		Sender: data.Sender, Receiver: data.Receiver,
		Sent:      sdk.Coin{Denom: denom.IBCDenom(), Amount: amount},
		Returning: denom.HasPrefix(packet.SourcePort, packet.SourceChannel),
	}
	if value.Returning {
		denom.Trace = denom.Trace[1:]
	} else {
		denom.Trace = append([]transfer.Hop{transfer.NewHop(packet.DestinationPort, packet.DestinationChannel)}, denom.Trace...)
	}
	value.Received = sdk.Coin{Denom: denom.IBCDenom(), Amount: amount}
	return value, true
}

// A Pot is an amount in a chain's state that only packets may change: a channel's escrow of a
// denomination, or the supply of a voucher.
type Pot struct {
	Chain *Chain
	Key   Key
	Name  string
	moves []move
}

type move struct {
	block  *Block
	amount sdkmath.Int
}

// After is what the pot should hold after a height.
func (p *Pot) After(height int64) sdkmath.Int {
	sum := sdkmath.ZeroInt()
	for _, move := range p.moves {
		if move.block.Height <= height {
			sum = sum.Add(move.amount)
		}
	}
	return sum
}

// FirstUsed is the first height at which a packet changed the pot.
func (p *Pot) FirstUsed() int64 {
	first := p.moves[0].block.Height
	for _, move := range p.moves {
		first = min(first, move.block.Height)
	}
	return first
}

// Pots books every transfer as if it had settled at most once. On these books escrow equals
// vouchers plus value in flight, so it does on the chains if their pots match the books.
func (r *Run) Pots() []*Pot {
	var books potBooks
	for _, packet := range r.Packets {
		value, ok := packet.Value()
		if !ok {
			continue
		}
		books.enter(packet.Source(), value.Returning, packet.Sent, value.Sent, true)
		if delivery := packet.Delivery(); delivery != nil {
			books.enter(packet.To.Channels[delivery.Packet.DestinationChannel], !value.Returning, delivery, value.Received, false)
		} else if refunds := packet.Refunds(); len(refunds) > 0 {
			books.enter(packet.Source(), value.Returning, refunds[0], value.Sent, false)
		}
	}
	return books.pots
}

type potBooks struct {
	pots  []*Pot
	index map[[2]any]*Pot
}

// enter books coins leaving or arriving by a channel. Leaving fills an escrow, or burns a voucher.
func (b *potBooks) enter(channel *Channel, voucher bool, step *Step, coin sdk.Coin, leaving bool) {
	pot := &Pot{Chain: channel.Chain, Key: EscrowKey(channel, coin.Denom), Name: "the escrow of " + coin.Denom + " on " + channel.String()}
	if voucher {
		pot.Key, pot.Name = SupplyKey(coin.Denom), "the supply of vouchers from "+channel.String()
	}
	if b.index == nil {
		b.index = map[[2]any]*Pot{}
	}
	id := [2]any{pot.Chain, pot.Key}
	if b.index[id] == nil {
		b.index[id] = pot
		b.pots = append(b.pots, pot)
	}
	if voucher == leaving {
		coin.Amount = coin.Amount.Neg()
	}
	b.index[id].moves = append(b.index[id].moves, move{step.Block, coin.Amount})
}
