// Package prices knows which transactions the validators take. Each sets its own minimum-gas-prices, which the chain does not show.
//
// A validator that runs this node signs a quote. Of any other, only the blocks that it proposes say anything.
package prices

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"cosmossdk.io/math"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/node/internal/tip"
	changeover "example.org/changeover/x/changeover/types"
)

const (
	// lifeBlocks is for how long a sample counts, and the most for a quote. It is in blocks, so that a stall ends neither.
	lifeBlocks = 1000
	// mostSamples is for each validator.
	mostSamples = 64
	// usualTxBytes is CometBFT's default max_tx_bytes. No quote counts for more, so that nodes with that pass all on.
	usualTxBytes = 1 << 20
	// mostFeeBits keeps arithmetic on a fee from overflowing, at which the SDK's numbers panic.
	mostFeeBits = 160
)

// Terms are what a node asks of a transaction.
type Terms struct {
	// Prices is empty if no fee is asked. Otherwise any one will do.
	Prices  sdk.DecCoins
	TxBytes int
	// Tip is asked only of an Ethereum transaction, for each unit of gas.
	Tip uint64
}

// Config is all that a [Board] needs.
type Config struct {
	ChainID string
	Own     Terms
	Self    cmttypes.Address
	Attest  func(text []byte) (changeover.Attestation, error)
	// Doubt is an error while this process would not propose for its key, as a standby would not.
	Doubt func() error
	Tip   *tip.Tip
	// Validators returns those of the block after the last, or nil.
	Validators func(last int64) *cmttypes.ValidatorSet
	// Peers lists those that are connected. Relays is false if the node passes them no transactions.
	Peers  func() []p2p.Peer
	Relays bool
	// EthereumTip is what such a transaction offers over the base fee. If it is nil, none is known to offer anything.
	EthereumTip func(tx []byte) uint64
}

// A Board is what one node knows of the validators' terms. It is safe for concurrent use.
type Board struct {
	config Config

	mu         sync.RWMutex
	validators map[string]*validator // by address
	power      int64

	exchange
}

type validator struct {
	*cmttypes.Validator
	quote *quote // may be nil
	// samples are the cheapest that it has lately proposed, of what this node had in custody.
	samples map[kind]sample
}

// A kind keeps what a chain lets through for less, such as relays, from standing for anything else.
type kind struct{ messages, denom string }

type sample struct {
	Terms
	height int64
}

// New starts nothing.
func New(config Config) *Board {
	return &Board{config: config, exchange: exchange{peers: map[p2p.Peer]*peer{}}}
}

// A bid is what a transaction offers.
type bid struct {
	kind  kind
	fee   sdk.Coins
	gas   math.Int
	bytes int
	// tip counts only if it is an Ethereum transaction.
	tip        uint64
	isEthereum bool
}

// bidOf takes what is no transaction of the SDK's to offer nothing.
func bidOf(tx cmttypes.Tx, ethereumTip func([]byte) uint64) bid {
	var raw txtypes.TxRaw
	var body txtypes.TxBody
	var auth txtypes.AuthInfo
	b := bid{bytes: len(tx), gas: math.OneInt()}
	if raw.Unmarshal(tx) != nil || body.Unmarshal(raw.BodyBytes) != nil || auth.Unmarshal(raw.AuthInfoBytes) != nil {
		return b
	}
	var urls []string
	for _, message := range body.Messages {
		urls = append(urls, message.TypeUrl)
	}
	if b.isEthereum = len(urls) > 0 && strings.HasSuffix(urls[0], ".MsgEthereumTx"); b.isEthereum && ethereumTip != nil {
		b.tip = ethereumTip(tx)
	}
	slices.Sort(urls)
	b.kind.messages, b.gas = strings.Join(slices.Compact(urls), " "), math.NewIntFromUint64(max(1, auth.Fee.GetGasLimit()))
	b.fee = slices.DeleteFunc(auth.Fee.GetAmount(), func(c sdk.Coin) bool { return c.Amount.IsNil() || !c.Amount.IsPositive() })
	if len(b.fee) > 0 {
		b.kind.denom = b.fee[0].Denom
	}
	return b
}

// takes is the SDK's own rule, and that of cosmos/evm's proposals.
func (t Terms) takes(b bid) bool {
	return b.bytes <= t.TxBytes && (!b.isEthereum || b.tip >= t.Tip) && (len(t.Prices) == 0 || slices.ContainsFunc(t.Prices, func(price sdk.DecCoin) bool {
		return slices.ContainsFunc(b.fee, func(paid sdk.Coin) bool {
			return paid.Denom == price.Denom && paid.Amount.GTE(price.Amount.MulInt(b.gas).Ceil().TruncateInt())
		})
	}))
}

// asksNoMoreThan reports whether every fee that meets the other terms meets these.
func (t Terms) asksNoMoreThan(other Terms) bool {
	if t.Tip > other.Tip {
		return false
	}
	return len(t.Prices) == 0 || len(other.Prices) > 0 && !slices.ContainsFunc(other.Prices, func(theirs sdk.DecCoin) bool {
		return !slices.ContainsFunc(t.Prices, func(ours sdk.DecCoin) bool { return ours.Denom == theirs.Denom && ours.Amount.LTE(theirs.Amount) })
	})
}

// carries reports whether a node with these terms passes on all that meets the other.
func (t Terms) carries(other Terms) bool {
	return t.TxBytes >= other.TxBytes && t.asksNoMoreThan(other)
}

// Met reports whether validators with over a third of the power are known to take a transaction. No block is made without one of those.
func (b *Board) Met(tx cmttypes.Tx) bool {
	offer := bidOf(tx, b.config.EthereumTip)
	b.mu.RLock()
	defer b.mu.RUnlock()
	var power int64
	for _, v := range b.validators {
		if shown, has := v.samples[offer.kind]; v.quote != nil && v.quote.terms.takes(offer) || has && shown.takes(offer) {
			if power += v.VotingPower; 3*power > b.power {
				return true
			}
		}
	}
	return false
}

// Taken is told of a transaction that this node held, and that a block has run.
func (b *Board) Taken(height int64, proposer cmttypes.Address, tx cmttypes.Tx) {
	offer := bidOf(tx, b.config.EthereumTip)
	shown := sample{Terms{TxBytes: max(len(tx), usualTxBytes), Tip: offer.tip}, height}
	for _, paid := range offer.fee {
		if len(offer.fee) > 1 || paid.Amount.BigInt().BitLen() > mostFeeBits { // either coin may have been the one that did
			return
		}
		shown.Prices = sdk.DecCoins{{Denom: paid.Denom, Amount: math.LegacyNewDecFromInt(paid.Amount).QuoInt(offer.gas)}}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	v := b.validators[string(proposer)]
	if v == nil {
		return
	}
	if old, has := v.samples[offer.kind]; has && (shown.asksNoMoreThan(old.Terms) || height-old.height > lifeBlocks/2) || !has && len(v.samples) < mostSamples {
		v.samples[offer.kind] = shown
	}
}

// PassedOver forgets what blocks had shown up to a height, since a validator may have raised its price.
func (b *Board) PassedOver(height int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, v := range b.validators {
		v.forgetSamples(height)
	}
}

func (v *validator) forgetSamples(upTo int64) {
	maps.DeleteFunc(v.samples, func(_ kind, s sample) bool { return s.height <= upTo })
}

// follow moves on to the set after a block. If that cannot be read, nothing is known.
func (b *Board) follow(height int64) (read bool) {
	set := b.config.Validators(height)
	b.mu.Lock()
	defer b.mu.Unlock()
	if set.IsNilOrEmpty() {
		b.power = 3 * cmttypes.MaxTotalVotingPower
		return false
	}
	before := b.validators
	b.validators, b.power = map[string]*validator{}, 0
	for _, member := range set.Validators {
		v := before[string(member.Address)]
		if v == nil {
			v = &validator{samples: map[kind]sample{}}
		}
		if v.forgetSamples(height - lifeBlocks); v.quote != nil && v.quote.hasOutlived(lapsesAfter, height) {
			v.quote = nil
		}
		v.Validator, b.validators[string(member.Address)], b.power = member, v, b.power+member.VotingPower
	}
	return true
}
