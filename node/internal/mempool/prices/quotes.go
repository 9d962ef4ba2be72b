package prices

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/p2p"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mux"
	changeover "example.org/changeover/x/changeover/types"
)

const (
	exchangeEvery = 50 * time.Millisecond
	// A quote is renewed after so many blocks, and so long. Nothing else shows that its way is still open, so it lapses after a few such terms.
	termBlocks, termTime, lapsesAfter = 4, 10 * time.Second, 4
	// sentAtOnce leaves room in a peer's lane for what must keep pace with votes.
	sentAtOnce = 16
	// mostUnread is how many of a peer's quotes may wait for this node to reach their height, or their set.
	mostUnread = 256
	quoteBytes = 4 << 10
)

var quotes = mux.Protocol[*Quote]{ID: mux.Prices, Lane: mux.Urgent, MaxBytes: quoteBytes, New: func() *Quote { return new(Quote) }}

// A quote has been verified.
type quote struct {
	*Quote
	terms Terms
	came  time.Time
}

func (q *quote) hasOutlived(terms, height int64) bool {
	age := height - q.Height
	return age >= terms*termBlocks && time.Since(q.came) >= time.Duration(terms)*termTime || age >= terms*lifeBlocks/lapsesAfter
}

// text is what the validator signs.
func (q *Quote) text(chainID string) []byte {
	return fmt.Appendf(nil, "changeover/prices/v1 %q %d %d %q %d %d", chainID, q.Height, q.Made, q.Prices, q.TxBytes, q.Tip)
}

func (q *Quote) replaces(old *quote) bool {
	return old == nil || cmp.Or(cmp.Compare(q.Height, old.Height), cmp.Compare(q.Made, old.Made)) > 0
}

// exchange is a board's dealings with its peers.
type exchange struct {
	talking sync.Mutex // taken before the board's own
	peers   map[p2p.Peer]*peer

	// Only Run uses these. edition counts the changes in what there is to send.
	signed  *Quote
	edition int
}

type peer struct {
	unread, sent map[string]*Quote // by validator
	edition      int               // the last that it has had in full
	forgery      error
}

// peer is called under the exchange's lock.
func (x *exchange) peer(conn p2p.Peer) *peer {
	if x.peers[conn] == nil {
		x.peers[conn] = &peer{unread: map[string]*Quote{}, sent: map[string]*Quote{}}
	}
	return x.peers[conn]
}

// Handler takes anyone's quotes. It drops a peer that has forged one.
func (b *Board) Handler() mux.Handler {
	return quotes.Handler(func(from p2p.Peer, q *Quote) error {
		if len(q.Validator) != crypto.AddressSize {
			return errors.New("a quote names no validator")
		}
		b.talking.Lock()
		defer b.talking.Unlock()
		p := b.peer(from)
		if len(p.unread) < mostUnread {
			p.unread[string(q.Validator)] = q
		}
		return p.forgery
	})
}

// Run signs, verifies and passes on quotes, until ctx ends.
func (b *Board) Run(ctx context.Context) {
	for followed := int64(-1); ; {
		height := b.config.Tip.Last().Height
		if height != followed && b.follow(height) {
			followed = height
		}
		b.sign(height)
		b.read(height)
		if b.send(); !wait.Sleep(ctx, exchangeEvery) {
			return
		}
	}
}

func (b *Board) sign(height int64) {
	v := b.validators[string(b.config.Self)]
	if v == nil || !b.isQuoteDue(v, height) || b.config.Doubt() != nil {
		return
	}
	q := &Quote{Validator: v.Address, Height: height, Made: time.Now().UnixNano(), Prices: b.config.Own.Prices.String(), TxBytes: int64(b.config.Own.TxBytes), Tip: b.config.Own.Tip}
	signed, err := b.config.Attest(q.text(b.config.ChainID))
	if err != nil { // a remote signer has yet to allow it
		return
	}
	if q.Signature, q.Grant, b.signed = signed.Signature, signed.Grant, q; q.Size() <= quoteBytes {
		_ = b.accept(v, q) // peers drop whoever sends a bad one
	}
}

// isQuoteDue is true too once another process with the key has had its turn, and has quoted its own terms.
func (b *Board) isQuoteDue(v *validator, height int64) bool {
	return b.signed == nil || v.quote == nil || v.quote.hasOutlived(1, height) || v.quote.Quote != b.signed && height > b.signed.Height
}

// read leaves unread what this node may yet be able to verify.
func (b *Board) read(height int64) {
	due := map[*peer][]*Quote{}
	b.talking.Lock()
	for _, p := range b.peers {
		maps.DeleteFunc(p.unread, func(address string, q *Quote) bool {
			if q.Height <= height-lifeBlocks {
				return true
			} else if q.Height > height+1 || b.validators[address] == nil {
				return false
			}
			due[p] = append(due[p], q)
			return true
		})
	}
	b.talking.Unlock()
	for p, unread := range due {
		for _, q := range unread {
			if p.forgery != nil {
				break
			}
			err := b.accept(b.validators[string(q.Validator)], q)
			b.talking.Lock()
			p.forgery = err
			b.talking.Unlock()
		}
	}
}

func (b *Board) accept(v *validator, q *Quote) error {
	if !q.replaces(v.quote) {
		return nil
	}
	if err := (changeover.Attestation{Signature: q.Signature, Grant: q.Grant}).Verify(b.config.ChainID, v.PubKey, q.text(b.config.ChainID)); err != nil {
		return err
	}
	asked, err := sdk.ParseDecCoins(q.Prices)
	if err != nil || slices.ContainsFunc(asked, func(c sdk.DecCoin) bool { return c.Amount.BigInt().BitLen() > mostFeeBits }) {
		return fmt.Errorf("a quote has no usable prices: %q", q.Prices)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if v.quote == nil || v.quote.Prices != q.Prices || v.quote.Tip != q.Tip {
		v.forgetSamples(q.Height)
	}
	v.quote = &quote{q, Terms{asked, int(min(q.TxBytes, usualTxBytes)), q.Tip}, time.Now()}
	b.edition++
	return nil
}

// send passes on a quote only if this node would pass back whatever meets it. So a quote that arrives has shown a way to its validator.
func (b *Board) send() {
	connected := b.config.Peers()
	b.talking.Lock()
	defer b.talking.Unlock()
	maps.DeleteFunc(b.peers, func(conn p2p.Peer, _ *peer) bool { return !conn.IsRunning() })
	for _, conn := range connected {
		if p := b.peer(conn); p.edition != b.edition && (!mux.Speaks(conn) || b.sendTo(conn, p)) {
			p.edition = b.edition
		}
	}
}

func (b *Board) sendTo(conn p2p.Peer, p *peer) (whole bool) {
	sent := 0
	for address, v := range b.validators {
		q := v.quote
		if q == nil || p.sent[address] == q.Quote || !b.config.Own.carries(q.terms) || !b.config.Relays && !bytes.Equal(v.Address, b.config.Self) {
			continue
		}
		if sent++; sent > sentAtOnce || !quotes.TrySend(conn, q.Quote) {
			return false
		}
		p.sent[address] = q.Quote
	}
	return true
}
