package mempool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/tip"
)

// The front ends, their logs and their messages are real. The chain, the mempools, the connections and the clock are a model's.
// Its mempools do not gossip, so only custody can save a transaction.
func TestNoCodeZeroIsLostInASeededModel(t *testing.T) {
	endings := []struct {
		name string
		play func(*world)
	}{{"stop", (*world).retire}, {"handoff", (*world).handOff}, {"disks", (*world).loseDisks}, {"rise", (*world).raisePrices}, {"dearer", (*world).handOffToADearerSet}}
	for seed := range uint64(52) {
		ending := endings[seed%3]
		if seed >= 36 {
			ending = endings[3+seed%2]
		}
		t.Run(fmt.Sprint(ending.name, seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				w.listsAll = ending.name == "disks" || seed >= 36 || w.dice.IntN(3) == 0
				w.startAll()
				for range 40 {
					w.step()
				}
				ending.play(w)
				require.Empty(t, w.settle(), "of %d that had code 0", len(w.promised))
				require.NotEmpty(t, w.promised)
			})
		})
	}
}

// A world is three old nodes, and an heir that outlasts them.
type world struct {
	t        *testing.T
	dice     *rand.Rand
	old      []*modelNode
	heir     *modelNode
	listsAll bool // or else the old nodes are strangers to the heir
	near     atomic.Bool
	stalled  bool
	made     int
	clients  sync.WaitGroup

	mu            sync.Mutex
	height        int64
	ran, unfunded map[string]bool
	promised      []string
	// dear is set once the heir asks more than anyone has paid, and makes all the blocks.
	dear bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, dice: rand.New(rand.NewPCG(seed, 0)), height: 1, ran: map[string]bool{}, unfunded: map[string]bool{}}
	for _, id := range []p2p.ID{"a", "b", "c"} {
		w.old = append(w.old, &modelNode{world: w, id: id, dir: t.TempDir(), maxTxs: 24, room: 100})
	}
	w.heir = &modelNode{world: w, id: "heir", dir: t.TempDir(), maxTxs: 1000, room: 2}
	return w
}

func (w *world) nodes() []*modelNode { return append(slices.Clone(w.old), w.heir) }

func (w *world) startAll() {
	for _, n := range w.nodes() {
		n.start()
	}
}

func (w *world) step() {
	switch n := w.old[w.dice.IntN(len(w.old))]; w.dice.IntN(12) {
	case 0:
		w.stalled = !w.stalled
	case 1:
		w.nodes()[w.dice.IntN(len(w.nodes()))].crash()
	case 2, 3:
		w.startAll()
	case 4:
		n.stop()
	case 5:
		n.flush()
	case 6:
		w.pay(n, "cheap")
	case 7:
		w.strand(n)
	default:
		w.pay(n, "tx")
	}
	w.pass(w.dice.IntN(3))
}

// pay may have a stranger, which stays, ask every node for custody first.
func (w *world) pay(at *modelNode, kind string) string {
	w.made++
	tx, f := fmt.Sprint(kind, w.made), at.front
	if w.dice.IntN(3) == 0 {
		for _, n := range w.old {
			if n.front != nil {
				taken(n.front, stranger, fresh, tx)
			}
		}
	}
	if f == nil {
		return tx
	}
	ctx := at.life
	w.clients.Go(func() {
		answer, _ := f.begin(ctx, Request{Tx: []byte(tx), Since: time.Now()})
		if a, err := answer(); err == nil && a.Check.IsOK() {
			w.mu.Lock()
			defer w.mu.Unlock()
			if !w.ran[tx] {
				w.promised = append(w.promised, tx)
			}
		}
	})
	time.Sleep(5 * gatherFor)
	return tx
}

// strand empties some accounts just after their payments were accepted.
func (w *world) strand(at *modelNode) {
	for range 1 + w.dice.IntN(6) {
		tx := w.pay(at, "tx")
		w.mu.Lock()
		w.unfunded[tx] = true
		w.mu.Unlock()
	}
}

func (w *world) pass(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		if synctest.Wait(); !w.stalled {
			w.commit()
		}
	}
}

// commit makes a block of the oldest transaction of each node that validators will take.
func (w *world) commit() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.height++
	for _, n := range w.nodes() {
		if at := slices.IndexFunc(n.held, func(tx string) bool { return anyPrice{}.Met([]byte(tx)) && !w.unfunded[tx] }); at >= 0 && (!w.dear || n == w.heir) {
			w.ran[n.held[at]] = true
		}
	}
	for _, n := range w.nodes() {
		if n.front == nil {
			continue
		}
		n.held, n.open = slices.DeleteFunc(n.held, func(tx string) bool { return w.ran[tx] || w.unfunded[tx] }), true
		n.front.Blocks.mu.Lock()
		for tx := range w.ran {
			n.front.Blocks.heights.Put(cmttypes.Tx(tx).Key(), w.height)
		}
		n.front.Blocks.mu.Unlock()
		n.front.Tip.Commit(tip.Block{Height: w.height})
	}
}

// lastPayments are made in a stall.
func (w *world) lastPayments() {
	w.startAll()
	w.stalled = false
	w.pass(2)
	w.stalled = true
	w.pass(1)
	for range 6 {
		w.pay(w.old[w.dice.IntN(len(w.old))], "tx")
	}
	w.pass(1)
}

// retire stops the old nodes together. They may have just been restarted.
func (w *world) retire() {
	if w.lastPayments(); w.dice.IntN(2) == 0 {
		for _, n := range w.old {
			n.crash()
		}
		w.startAll()
	}
	var stopping sync.WaitGroup
	for _, n := range w.old {
		stopping.Go(func() { n.front.HandOn(func() {}) })
	}
	stopping.Wait()
}

// handOff leaves the old nodes only for as long as a gate stays armed.
func (w *world) handOff() {
	w.pass(int(catchUpFor / time.Second))
	w.lastPayments()
	w.near.Store(true)
	w.pass(3)
	w.pay(w.old[0], "tx")
}

func (w *world) turnDear() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dear, w.heir.held = true, nil
}

// raisePrices stops no node, so only what is overdue can move.
func (w *world) raisePrices() {
	w.lastPayments()
	w.turnDear()
	w.mu.Lock()
	clear(w.unfunded)
	w.mu.Unlock()
	w.stalled = false
	w.pass(60)
}

func (w *world) handOffToADearerSet() {
	w.handOff()
	w.turnDear()
}

func (w *world) loseDisks() {
	w.lastPayments()
	for _, n := range w.old {
		w.pass(10)
		n.crash()
	}
}

// settle ends the old nodes and the heir's memory, tops every account up some minutes later, and returns what is lost.
func (w *world) settle() (lost []string) {
	for _, n := range w.old {
		n.crash()
	}
	w.pass(2)
	w.heir.crash()
	w.heir.maxTxs = 2 // so that its log is full
	w.heir.start()
	w.stalled = false
	w.pass(150)
	w.mu.Lock()
	clear(w.unfunded)
	w.mu.Unlock()
	w.pass(200)
	w.heir.crash()
	w.clients.Wait()
	return slices.DeleteFunc(slices.Clone(w.promised), func(tx string) bool { return w.ran[tx] })
}

// A modelNode is its own front end's [Backend]. Like CometBFT's mempool, that is closed until it has seen a block.
type modelNode struct {
	*world
	id           p2p.ID
	dir          string
	maxTxs, room int

	front *Front // nil while it is down
	life  context.Context
	end   func()

	// These are under the world's lock.
	held  []string
	open  bool
	wires map[p2p.ID]*wire
}

// A wire is one end of a connection.
type wire struct {
	wiredPeer
	to   *mux.Mux
	back *wire
	cut  *atomic.Bool
}

func (w *wire) IsRunning() bool { return !w.cut.Load() }

func (w *wire) TrySend(envelope p2p.Envelope) bool {
	if envelope.Src = w.back; w.IsRunning() {
		w.to.Receive(envelope)
	}
	return w.IsRunning()
}

func (n *modelNode) start() {
	if n.front != nil {
		return
	}
	lists := func(id p2p.ID) bool { return id != stranger.id && (n != n.heir || n.listsAll) }
	f, err := New(Config{
		Backend: n, Blocks: WatchBlocks(nil), Tip: tip.New(n.height), Prices: anyPrice{}, Log: log.NewNopLogger(),
		Ledger:  NewLedger(func([]byte) (sdk.Tx, error) { return nil, errors.ErrUnsupported }, nil, nil),
		AppTurn: func() func() { return func() {} }, Proof: ByReceipt, Wait: time.Minute, Dir: n.dir, MaxTxs: n.maxTxs,
		Peers: n.peers, Configured: lists, Listed: lists,
		Handoff: func(bool) (near, stays bool) { return n.near.Load(), n.near.Load() && n == n.heir },
	})
	require.NoError(n.t, err)
	f.follows = func() bool { return true }
	n.mu.Lock()
	n.front, n.wires = f, map[p2p.ID]*wire{}
	for _, other := range n.nodes() {
		if other != n && other.front != nil {
			cut := new(atomic.Bool)
			there, back := other.wireTo(cut), n.wireTo(cut)
			there.back, back.back, n.wires[other.id], other.wires[n.id] = back, there, there, back
		}
	}
	n.mu.Unlock()
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(n.t.Context())
	running.Go(func() { f.Run(ctx) })
	n.life, n.end = ctx, func() { cancel(); running.Wait() }
}

func (n *modelNode) wireTo(cut *atomic.Bool) *wire {
	return &wire{wiredPeer: wiredPeer{namedPeer: namedPeer{id: n.id}}, to: mux.New(n.front.Requests(), n.front.Receipts()), cut: cut}
}

func (n *modelNode) peers() (peers []p2p.Peer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(n.wires)) {
		if n.wires[id].IsRunning() {
			peers = append(peers, n.wires[id])
		}
	}
	return peers
}

// crash leaves the log as it was before the front end's last sync.
func (n *modelNode) crash() {
	if synctest.Wait(); n.front == nil {
		return
	}
	for _, w := range n.wires {
		w.cut.Store(true)
	}
	path := filepath.Join(n.dir, datadir.AcceptedTxs)
	written, err := os.ReadFile(path)
	require.NoError(n.t, err)
	n.end()
	require.NoError(n.t, os.WriteFile(path, written, 0o600))
	n.mu.Lock()
	defer n.mu.Unlock()
	n.front, n.held, n.open = nil, nil, false
}

func (n *modelNode) stop() {
	if n.front != nil {
		n.front.HandOn(func() {})
		n.crash()
	}
}

func (n *modelNode) flush() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held = nil
}

func (n *modelNode) Admit(_ context.Context, offer Offer) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch tx := string(offer.Tx); {
	case !n.open:
		return ErrClosed
	case slices.Contains(n.held, tx):
	case n.ran[tx] || n.unfunded[tx]:
		return unfunded
	case len(n.held) >= n.room && !offer.Owed:
		return ErrFull
	case offer.AnyPrice && !anyPrice{}.Met(offer.Tx):
		n.t.Errorf("%s goes around the price of %s, and had no code 0", tx, n.id)
	case n == n.heir && !offer.AnyPrice && (n.dear || !anyPrice{}.Met(offer.Tx)):
		return unfunded
	default:
		n.held = append(n.held, tx)
	}
	return nil
}

func (n *modelNode) Holds(key cmttypes.TxKey) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.ContainsFunc(n.held, func(tx string) bool { return cmttypes.Tx(tx).Key() == key })
}

func (*modelNode) Claimant(Claim) cmttypes.Tx { return nil }

func (*modelNode) Predecessors(cmttypes.TxKey) ([]Offer, bool) { return nil, true }
