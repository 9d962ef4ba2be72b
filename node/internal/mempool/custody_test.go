package mempool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/mempool/custody"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/tip"
)

// choosy holds whatever it has no refusal for.
type choosy struct {
	refusals map[string]error
	held     sync.Map
}

func (b *choosy) Admit(_ context.Context, offer Offer) error {
	err := b.refusals[string(offer.Tx)]
	if err == nil {
		b.held.Store(offer.Tx.Key(), offer.Tx)
	}
	return err
}

func (b *choosy) Holds(key cmttypes.TxKey) bool {
	_, held := b.held.Load(key)
	return held
}

func (*choosy) Claimant(Claim) cmttypes.Tx { return nil }

type namedPeer struct {
	p2p.Peer
	id p2p.ID
}

func (p namedPeer) ID() p2p.ID         { return p.id }
func (namedPeer) IsRunning() bool      { return true }
func (namedPeer) RemoteAddr() net.Addr { return &net.TCPAddr{} }

var (
	configured, stranger = namedPeer{id: "configured"}, namedPeer{id: "stranger"}
	unfunded             = Refusal{&abci.ResponseCheckTx{Code: 5, Log: "insufficient funds"}}
)

// anyPrice is that of validators who take all but what begins with "cheap".
type anyPrice struct{}

func (anyPrice) Met(tx cmttypes.Tx) bool                    { return !bytes.HasPrefix(tx, []byte("cheap")) }
func (anyPrice) Taken(int64, cmttypes.Address, cmttypes.Tx) {}
func (anyPrice) PassedOver(int64)                           {}
func (anyPrice) Run(context.Context)                        {}

func newFront(t *testing.T, maxTxs int) *Front {
	f, err := New(Config{
		Backend: &choosy{refusals: map[string]error{"unfunded": unfunded, "no room": ErrFull}},
		Dir:     t.TempDir(), MaxTxs: maxTxs, Log: log.NewNopLogger(), Tip: tip.New(1), Blocks: WatchBlocks(nil), Prices: anyPrice{},
		Ledger: NewLedger(func([]byte) (sdk.Tx, error) { return nil, errors.ErrUnsupported }, nil, nil),
		Peers:  func() []p2p.Peer { return nil }, Configured: func(id p2p.ID) bool { return id == configured.id },
	})
	require.NoError(t, err)
	f.restored.Store(true)
	f.follows = func() bool { return true }
	t.Cleanup(f.custody.file.close)
	return f
}

func taken(f *Front, from p2p.Peer, kind byte, txs ...string) (kept []string) {
	text := []byte{kind}
	for _, tx := range txs {
		text = appendRecord(text, record{[]byte(tx), custody.Owed})
	}
	for _, e := range f.take(context.Background(), request{from, text}) {
		kept = append(kept, string(e.Tx))
	}
	return kept
}

// stages is what a book has, whether or not it gave a receipt.
type stages map[string]custody.Stage

func stagesIn(f *Front) stages {
	all := stages{}
	f.custody.locked(func(b *custody.Book) {
		for _, e := range b.List(anyEntry) {
			all[string(e.Tx)] = e.Stage()
		}
	})
	return all
}

func TestAPeerKeepsOnlyWhatItsBackendHoldsOrAConfiguredPeerOwes(t *testing.T) {
	f := newFront(t, 100)
	require.Empty(t, taken(f, stranger, fresh, "unfunded", "c"))
	require.Empty(t, taken(f, configured, fresh, "unfunded", "no room"))
	require.Empty(t, stagesIn(f), "nobody owes these")

	require.Equal(t, []string{"a"}, taken(f, stranger, owed, "a", "unfunded", "b"), "a stranger's first refusal ends the checks")
	require.Empty(t, taken(f, stranger, owed, "no room"))
	require.Equal(t, stages{"a": custody.Held, "unfunded": custody.Unchecked, "b": custody.Unchecked, "no room": custody.Unchecked}, stagesIn(f))

	require.Equal(t, []string{"b"}, taken(f, configured, fresh, "unfunded", "no room", "b"))
	require.Equal(t, []string{"no room"}, taken(f, configured, owed, "no room"))
	require.Equal(t, stages{"a": custody.Held, "unfunded": custody.Unchecked, "b": custody.Owed, "no room": custody.Owed}, stagesIn(f))
}

func TestWhatMayReplaceAnotherIsOfferedBeforeItsReceipt(t *testing.T) {
	f := newFront(t, 100)
	f.Ledger = NewLedger(func([]byte) (sdk.Tx, error) { return struct{ sdk.Tx }{}, nil }, nil, nil) // with no signature of the SDK's
	require.Equal(t, []string{"unfunded", "no room", "a"}, taken(f, configured, owed, "unfunded", "no room", "a"), "a refusal costs no receipt")
	require.True(t, f.Backend.Holds(cmttypes.Tx("a").Key()))
}

func TestStrangersCanFillOnlyHalfOfTheLog(t *testing.T) {
	f := newFront(t, 4)
	require.Len(t, taken(f, stranger, fresh, "a", "b", "c"), 2)
	require.Equal(t, stages{"a": custody.Held, "b": custody.Held}, stagesIn(f))
	require.Empty(t, taken(f, stranger, owed, "v", "w", "x", "y", "z"))
	require.Len(t, taken(f, configured, fresh, "d", "e", "f"), 2)
	require.Equal(t, stages{
		"a": custody.Held, "b": custody.Held, "v": custody.Unchecked, "w": custody.Unchecked, "d": custody.Owed, "e": custody.Owed,
	}, stagesIn(f), "what is unchecked has half as much room again")
}

// Or else each small transaction in the mempool could keep 2 MB of junk in memory.
func TestTheBackendKeepsNoMoreOfAStrangersRequestThanItsTransaction(t *testing.T) {
	f, tx := newFront(t, 100), cmttypes.Tx("a")
	text := append(appendRecord([]byte{fresh}, record{tx, custody.Owed}), make([]byte, custody.Largest)...)
	require.Len(t, f.take(t.Context(), request{stranger, text}), 1)
	clear(text)
	held, _ := f.Backend.(*choosy).held.Load(tx.Key())
	require.Equal(t, tx, held)
}

// A wiredPeer hands each request to a node, and that node's receipt straight back. One with no node is stopping too.
type wiredPeer struct {
	namedPeer
	from, to *Front
}

func (wiredPeer) NodeInfo() p2p.NodeInfo {
	return p2p.DefaultNodeInfo{Channels: []byte{byte(mux.Urgent)}}
}

// TrySend returns false, since there is no connection to flush.
func (p wiredPeer) TrySend(envelope p2p.Envelope) bool {
	if p.to == nil {
		return false
	}
	framed, _ := proto.Marshal(envelope.Message)
	kindAt := bytes.Index(framed, []byte(recordMark)) - 1
	for _, e := range p.to.take(context.Background(), request{configured, framed[kindAt:]}) {
		p.from.noteReceipt(e.Key, p, false)
	}
	return false
}

// handOn stops a node that owes a transaction, together with so many of its peers. One stays.
func handOn(t *testing.T, tx string, stopping int, stays *Front) {
	f := newFront(t, 100)
	peers := []p2p.Peer{wiredPeer{namedPeer{id: "stays"}, f, stays}}
	for i := range stopping {
		peers = append(peers, wiredPeer{namedPeer{id: p2p.ID(fmt.Sprint(i))}, f, nil})
	}
	f.Peers, f.Configured = func() []p2p.Peer { return slices.Clone(peers) }, func(p2p.ID) bool { return true }
	require.NotEmpty(t, taken(f, configured, owed, tx))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go f.seekReceipts(ctx)
	f.HandOn(func() {})
}

func TestWhenAWholeSetStopsEachNodeFindsTheOnePeerThatStays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stays := newFront(t, 100)
		for i := range 20 {
			tx := fmt.Sprint("tx", i)
			handOn(t, tx, 20, stays)
			assert.True(t, stays.custody.owes(cmttypes.Tx(tx).Key()), tx)
		}
	})
}

// Any client can fill a log for a time, with transactions that it then leaves unfunded.
func TestAFullLogStillTakesWhatAStoppingPeerOwes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stays := newFront(t, 2)
		require.Len(t, taken(stays, configured, owed, "a", "b", "c"), 2)
		for tx, room := 0, 2; tx <= room; tx++ {
			handOn(t, fmt.Sprint(tx), 0, stays)
			require.Equal(t, tx < room, stays.custody.owes(cmttypes.Tx(fmt.Sprint(tx)).Key()))
		}
	})
}

func TestANodeThatHasBegunToHandOnTakesNothingMore(t *testing.T) {
	f := newFront(t, 100)
	f.HandOn(func() {})
	answer, _ := f.begin(t.Context(), Request{Tx: cmttypes.Tx("a")})
	_, err := answer()
	require.ErrorIs(t, err, errStopping)
	require.Empty(t, taken(f, configured, owed, "a"))
}

func TestAReleasedValidatorTakesNothingAndStaysForWhatItHasTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFront(t, 100)
		require.False(t, f.Drained(true, false))
		require.NotEmpty(t, taken(f, configured, fresh, "a"))
		require.False(t, f.Drained(false, true))
		require.Empty(t, taken(f, configured, owed, "b"))
		f.end(entryOf(f, "a"), true)
		require.True(t, f.Drained(false, true))
		time.Sleep(retiringFor)
		require.NotEmpty(t, taken(f, configured, fresh, "b"), "it has stayed on as a full node")
	})
}

func TestANodeThatWasNeverAValidatorGivesReceiptsAfterAHandoff(t *testing.T) {
	f := newFront(t, 100)
	require.True(t, f.Drained(false, true))
	require.NotEmpty(t, taken(f, configured, fresh, "a"))
}

func entryOf(f *Front, tx string) *custody.Entry {
	return f.custody.find(cmttypes.Tx(tx).Key(), anyEntry)
}

// asked is a client's transaction for which a request has just been sent.
func asked(f *Front, tx string, need custody.Receipt, after ...*custody.Entry) *custody.Entry {
	e := f.custody.ask([]byte(tx), cmttypes.Tx(tx).Key(), custody.Asked, after, f.now())
	e.Seek(need, time.Now())
	return e
}

func TestATransactionIsSafeOnlyOnceItAndThoseBeforeItAreOnBothDisks(t *testing.T) {
	f := newFront(t, 100)
	c, first := f.custody, asked(f, "first", custody.Plain)
	second := asked(f, "second", custody.Plain, first)
	f.noteReceipt(second.Key, configured, false)
	require.NotNil(t, c.unsafeAmong(second, custody.Plain))

	draft := filepath.Join(c.file.dir, datadir.AcceptedTxs+".new")
	require.NoError(t, os.Mkdir(draft, 0o700))
	require.Error(t, c.sync())
	require.Same(t, second, second.Awaited(custody.Plain), "the write has failed")
	require.NoError(t, os.Remove(draft))
	require.NoError(t, c.sync())

	require.Same(t, first, second.Awaited(custody.Plain), "no peer has the first")
	f.noteReceipt(first.Key, configured, false)
	require.Nil(t, c.unsafeAmong(second, custody.Plain))
	require.True(t, c.owes(first.Key))
}

// The log is full, and the state will never show this one's end, as it does not an Ethereum transaction's.
func TestWhatIsOwedIsGivenUpOnlyAfterAnHourAndManyBlocksOfRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFront(t, 1)
		taken(f, configured, owed, "unfunded")
		e := entryOf(f, "unfunded")
		refuse := func(lasting time.Duration, height int64, err error) (kept bool) {
			f.Tip.Commit(tip.Block{Height: height})
			for f.noteOffer(e, err); lasting > 0; lasting -= time.Second {
				time.Sleep(time.Second)
				f.noteOffer(e, err)
			}
			return f.custody.has(e.Key)
		}
		require.True(t, refuse(0, 1, ErrFull))
		require.True(t, refuse(2*time.Hour, 1000, ErrFull), "a want of room is never a reason")
		require.True(t, refuse(0, 1000, unfunded))
		require.True(t, refuse(time.Hour-time.Second, 2000, unfunded))
		require.True(t, refuse(0, 2000, nil))
		require.True(t, refuse(0, 2000, unfunded))
		time.Sleep(2 * time.Hour)
		require.True(t, refuse(0, 3000, unfunded), "the node was paused")
		require.True(t, refuse(0, 3000, nil))
		require.True(t, refuse(0, 3000, unfunded))
		require.True(t, refuse(2*time.Hour, 3100, unfunded), "the chain has stalled")
		require.False(t, refuse(0, 3101, unfunded))
	})
}

func TestWhatTheStateCannotTraceLeavesOnceTheIndexShowsThatItRan(t *testing.T) {
	f := afterBlock(t, cmttypes.Tx("ran"))
	taken(f, configured, owed, "ran", "unfunded")
	f.tend(t.Context())
	require.Nil(t, entryOf(f, "ran"))
	require.NotNil(t, entryOf(f, "unfunded"))
}

// Or else it would pass the clients who wait for room at the next node.
func TestAStrangersWordGainsNothingByBeingPassedOnOrByARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, next := newFront(t, 100), newFront(t, 100)
		next.Backend.(*choosy).refusals["a"] = ErrFull
		require.NotEmpty(t, taken(f, stranger, owed, "a"))
		require.NoError(t, f.custody.sync())
		f, err := New(f.Config)
		require.NoError(t, err)
		f.Peers = func() []p2p.Peer { return []p2p.Peer{wiredPeer{configured, f, next}} }
		f.ask(func(b *custody.Book) []*custody.Entry { return b.List(anyEntry) })
		require.NotNil(t, entryOf(next, "a"))
		require.Equal(t, custody.Unchecked, entryOf(next, "a").Stage())
	})
}

func TestOneRefusedTransactionKeepsNoOtherFromItsReceipt(t *testing.T) {
	f := newFront(t, 100)
	taken(f, stranger, parting, "unfunded", "a")
	require.NotNil(t, entryOf(f, "a"))
	f.tend(t.Context())
	require.Equal(t, []string{"a"}, taken(f, stranger, parting, "unfunded", "a"))
}

func TestTheSDKsClientMakesNoCodeOfARefusal(t *testing.T) {
	for _, cause := range []error{
		ErrFull, ErrTooLarge, ErrSeen, errors.New("Mempool is full: 5 txs"), errors.New("Tx too large. Max size is 1"), errors.New("tx already exists in cache"),
	} {
		err := fmt.Errorf("by the RPC: %w", explained{errNotKept, cause})
		require.Nil(t, client.CheckCometError(err, nil), err)
		require.ErrorIs(t, err, cause)
	}
}

// SDK 0.54 puts a fee granter's raw address in one. No gRPC status can carry that.
func TestARefusalIsAlwaysText(t *testing.T) {
	require.Equal(t, errNotKept.Error()+": granter \uFFFD", explained{errNotKept, errors.New("granter \xff")}.Error())
}

// Near a handoff every node has a copy of such a one.
func TestWhatWaitsForAReplacementKeepsNoValidatorFromLeaving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFront(t, 100)
		f.Backend.(*choosy).refusals["second"] = ErrAhead
		taken(f, configured, owed, "second")
		f.tend(t.Context())
		require.False(t, f.Drained(false, true), "the first may be on its way")
		time.Sleep(3 * time.Second)
		f.tend(t.Context())
		require.True(t, f.Drained(false, true))
	})
}

func TestAnOldValidatorThatRestartsAfterTheHandoffStillGivesNoReceipt(t *testing.T) {
	f := newFront(t, 100)
	f.ServedWithin = func(time.Duration) bool { return true }
	require.True(t, f.Drained(false, true))
	require.Empty(t, taken(f, configured, fresh, "a"))
	require.Equal(t, custody.Lasting, f.neededReceipt())
}
