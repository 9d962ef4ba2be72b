package node

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"example.org/changeover/node/internal/fair"
)

const (
	ticketsKept = 50_000
	// ticketLife lets a client try a few other nodes before it comes back.
	ticketLife = 30 * time.Second
	// ticketWear is how much younger a ticket gets for each transaction that it brings in, so that no account stays first for good.
	ticketWear = 20 * time.Millisecond
)

// A waitingList gives the room in a full mempool to the accounts that have been asking for longest. CometBFT gives
// it to whoever asks just after a block, and some lose that race a hundred times running. See journal/bug-V13-full-mempools.md.
//
// It keeps no room for a client that is away, so a ticket that is got with a false transaction costs others one check.
type waitingList struct {
	// longestBatch is the most transactions that a request may have. One that has so many is taken to have more behind it.
	longestBatch int
	admitted     func(cmttypes.TxKey) bool

	mu      sync.Mutex
	tickets *simplelru.LRU[applicant, ticket]
	waiting []*application // oldest ticket first
	called  *application   // the one that may take room now, if any
}

// An applicant is an account, on its own word. With the address, others cannot spoil its ticket.
type applicant struct {
	from   fair.Client
	signer [sha256.Size]byte
}

type ticket struct {
	since, shown time.Time
	// last ends what it was got for, and once that is in, by way of any node, the ticket is spent. It is zero if more lay behind.
	last cmttypes.TxKey
}

// An application is one request for room.
type application struct {
	list *waitingList
	applicant
	ticket
	call chan struct{}
}

func newWaitingList(longestBatch int, admitted func(cmttypes.TxKey) bool) *waitingList {
	tickets, _ := simplelru.NewLRU[applicant, ticket](ticketsKept, nil) // fails only for a size of 0
	return &waitingList{longestBatch: longestBatch, admitted: admitted, tickets: tickets}
}

func (l *waitingList) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.called == nil
}

// apply puts a request on the list, until it leaves.
func (l *waitingList) apply(from fair.Client, txs cmttypes.Txs) *application {
	a := &application{l, applicant{from, signerOf(txs[0])}, ticket{since: time.Now(), shown: time.Now()}, make(chan struct{})}
	if len(txs) != l.longestBatch {
		a.last = txs[len(txs)-1].Key()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if held, ok := l.tickets.Get(a.applicant); ok && time.Since(held.shown) < ticketLife && !l.admitted(held.last) && held.since.Before(a.since) {
		a.since = held.since
	}
	place := len(l.waiting)
	for place > 0 && l.waiting[place-1].since.After(a.since) {
		place--
	}
	l.waiting = slices.Insert(l.waiting, place, a)
	l.callNext()
	return a
}

func (l *waitingList) callNext() {
	if l.called == nil && len(l.waiting) > 0 {
		l.called, l.waiting = l.waiting[0], l.waiting[1:]
		close(l.called.call)
	}
}

// await reports whether it was called in time.
func (a *application) await(ctx context.Context, patience time.Duration) bool {
	select {
	case <-a.call:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return false
}

// leave is told how many of the transactions got in.
func (a *application) leave(admitted int) {
	l := a.list
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tickets.Add(a.applicant, ticket{a.since.Add(time.Duration(admitted) * ticketWear), a.shown, a.last})
	if l.waiting = slices.DeleteFunc(l.waiting, func(other *application) bool { return other == a }); l.called == a {
		l.called = nil
		l.callNext()
	}
}

// signerOf names the key that a transaction says has signed it first. One that does not say stands for itself.
func signerOf(tx cmttypes.Tx) [sha256.Size]byte {
	var raw txtypes.TxRaw
	var auth txtypes.AuthInfo
	if raw.Unmarshal(tx) != nil || auth.Unmarshal(raw.AuthInfoBytes) != nil || len(auth.SignerInfos) == 0 || auth.SignerInfos[0].PublicKey == nil {
		return tx.Key()
	}
	return sha256.Sum256(auth.SignerInfos[0].PublicKey.Value)
}
