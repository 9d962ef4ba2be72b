package pool

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/cometbft/cometbft/proxy"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

// meet connects a peer that m does not list, and whose own pool takes nothing in. It returns a way to speak for that peer.
func (m *member) meet() (say func(*Message)) {
	stranger := newMembers(m.t, 1)[0]
	stranger.behind.Store(true)
	m.unlisted.Store(stranger.Switch.NodeInfo().ID(), true)
	connect(m.Switch, stranger.Switch)
	from := m.Switch.Peers().Get(stranger.Switch.NodeInfo().ID())
	return func(message *Message) { m.Receive(p2p.Envelope{Src: from, Message: message}) }
}

// forgeries each cost a signature check to refuse.
func forgeries(t *testing.T, count int) (txs [][]byte) {
	send := banktypes.NewMsgSend(people.Address(7), people.Address(1), coins(1))
	template := larkspurtest.SignedTx(t, people.Key(7), population.AccountNumber(8), 0, nil, send)
	for i := range count {
		tx := slices.Clone(template)
		tx[len(tx)-1], tx[len(tx)-2] = byte(i), byte(i>>8)
		txs = append(txs, tx)
	}
	return txs
}

func TestAStrangerCannotParkATransactionBehindItsJunk(t *testing.T) {
	members, tx := newMembers(t, 2), pay(t, 1, 0)
	holder, victim := members[0], members[1]
	say := victim.meet()
	holder.submit(tx)
	say(&Message{Txs: append(forgeries(t, 3000), tx)})
	connect(holder.Switch, victim.Switch)
	victim.await([][]byte{tx})

	victim.mu.Lock()
	defer victim.mu.Unlock()
	require.NotEmpty(t, victim.peers[0].inbox.unread, "it came from the holder, while the stranger's copy still waited")
}

func TestStrangersCannotKeepATransactionOutByOfferingIt(t *testing.T) {
	for name, listed := range map[string]bool{"its holder is listed": true, "its holder is a stranger too": false} {
		t.Run(name, func(t *testing.T) {
			members, tx := newMembers(t, 2), pay(t, 1, 0)
			holder, victim := members[0], members[1]
			if !listed {
				victim.unlisted.Store(holder.Switch.NodeInfo().ID(), true)
			}
			say := victim.meet()
			holder.submit(tx)
			// It takes the request up again in the same breath as it gives it up.
			offer := &Message{Have: []ID{IDOf(tx)}, Lack: []ID{IDOf(tx)}}
			say(offer)
			connect(holder.Switch, victim.Switch)
			victim.mu.Lock()
			stranger := victim.peers[0]
			victim.mu.Unlock()
			for began := time.Now(); !victim.holds(IDOf(tx)); time.Sleep(time.Millisecond) {
				require.Less(t, time.Since(began), patience)
				victim.mu.Lock()
				victim.release(IDOf(tx), stranger)
				stranger.offered = append(stranger.offered, IDOf(tx))
				victim.want(stranger, false)
				victim.mu.Unlock()
			}
		})
	}
}

func TestAStrangerCannotHaveATransactionRefusedBySendingItEarly(t *testing.T) {
	members, txs := newMembers(t, 2), [][]byte{vote(t, 1, 0), vote(t, 1, 1)}
	holder, victim, marker := members[0], members[1], pay(t, 2, 0)
	victim.meet()(&Message{Txs: [][]byte{txs[1], marker}})
	victim.await([][]byte{marker})
	holder.submit(txs...)
	connect(holder.Switch, victim.Switch)
	victim.await(append([][]byte{marker}, txs...))
}

func TestWhatLiesBeyondAGapIsNeitherHeldNorPassedOn(t *testing.T) {
	members, txs, marker := newMembers(t, 2), stream(t, 50), pay(t, 2, 0)
	victim, far := members[0], members[1]
	connect(victim.Switch, far.Switch)
	say := victim.meet()
	say(&Message{Txs: append(slices.Clone(txs[1:]), marker)})
	far.await([][]byte{marker})
	require.Equal(t, [][]byte{marker}, victim.Txs())
	require.Equal(t, [][]byte{marker}, far.Txs())

	say(&Message{Txs: txs[:1]})
	far.await(append([][]byte{marker}, txs...))
}

func TestMoreStrangersCanWasteNoMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, check = 20, time.Millisecond
		r, began := &Reactor{penance: make(chan struct{}, 1)}, time.Now()
		var all sync.WaitGroup
		for range crowd {
			all.Go(func() { r.punish(&peer{}, check) })
		}
		all.Wait()
		require.GreaterOrEqual(t, time.Since(began), 10*crowd*check)
	})
}

func TestAStrangerThatLeavesDoesNotWaitForItsPenalty(t *testing.T) {
	m := newMembers(t, 1)[0]
	m.penance <- struct{}{} // as behind a long line of others
	defer func() { <-m.penance }()
	stranger := newPeer(mock.NewPeer(nil), false, testLimits)
	for _, tx := range forgeries(t, 100) {
		stranger.inbox.add(inboxTx{id: IDOf(tx), tx: tx})
	}
	stranger.leave()
	var done atomic.Bool
	go func() { m.check(stranger); done.Store(true) }()
	require.Eventually(t, done.Load, patience/4, time.Millisecond, "its inbox is kept for as long as this lasts")
	require.Empty(t, stranger.inbox.failed, "the rest were checked, with no penalty")
}

func TestAStrangersLargeTransactionDoesNotPartANodeFromAStockPeer(t *testing.T) {
	config, limits := cmtconfig.DefaultMempoolConfig(), testLimits
	config.MaxTxBytes = existingHome.TxBytes
	limits.TxBytes = 4 * config.MaxTxBytes
	ours := &member{chain: newChain(t, limits)}
	ours.Reactor = NewReactor(ours.Pool, Gossip{Interval: 5 * time.Millisecond, Ready: func() bool { return true }, Listed: ours.lists})
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, abci.NewBaseApplication()), proxy.NopMetrics())
	stock := mempool.NewCListMempool(config, app, 0)
	connect(start(t, ours), start(t, atTheTip{comet.NewMempoolReactor(config, stock)}))

	padded := govtypes.NewMsgVote(people.Address(2), 1, govtypes.OptionYes, strings.Repeat("x", config.MaxTxBytes))
	large, err := ibcclient.Tx{ChainID: larkspurtest.ChainID, AccountNumber: population.AccountNumber(2), Gas: 20_000_000, Msgs: []sdk.Msg{padded}}.Sign(people.Key(2))
	require.NoError(t, err)
	ours.submit(large, pay(t, 1, 0))
	require.Eventually(t, func() bool { return stock.Size() > 0 || ours.Switch.Peers().Size() == 0 }, patience, time.Millisecond)
	require.Equal(t, 1, stock.Size(), "the stock node hung up")
}
