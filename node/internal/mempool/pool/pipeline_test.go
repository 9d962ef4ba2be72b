package pool

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// Clients, a listed peer and a stranger bring the same accounts' transactions in any order, while blocks come and clients give up.
func TestNothingIsLostOrLeftBehindHoweverTransactionsCome(t *testing.T) {
	const accounts, each = 4, 30
	for name, build := range map[string]func(*testing.T) *chain{
		"with a checker":     func(t *testing.T) *chain { return newChain(t, testLimits) },
		"with its own ante":  func(t *testing.T) *chain { return newChainWithOwnAnte(t) },
		"one call at a time": func(t *testing.T) *chain { return newSerialChain(t, true, unchanged) },
	} {
		t.Run(name, func(t *testing.T) {
			m, listed := newMemberOf(t, build(t)), newMembers(t, 1)[0]
			listed.behind.Store(true)
			line(m, listed)
			fromListed, fromStranger := m.Switch.Peers().Get(listed.Switch.NodeInfo().ID()), m.meet()
			for _, p := range comet.Peers(m.Switch) {
				p.Get(peerKey).(*peer).lobby.life = time.Hour // since these send nothing twice
			}
			var txs [][]byte
			for i := range uint64(accounts * each) {
				txs = append(txs, []func(testing.TB, uint64, uint64) []byte{pay, pay, pay, vote}[rand.N(4)](t, 1+i%accounts, i/accounts))
			}
			var clients sync.WaitGroup
			defer clients.Wait()
			for _, i := range rand.Perm(len(txs)) {
				switch tx := txs[i]; rand.N(3) {
				case 0:
					m.Receive(p2p.Envelope{Src: fromListed, Message: &Message{Txs: [][]byte{tx}}})
				case 1:
					fromStranger(&Message{Txs: [][]byte{tx}})
				default:
					clients.Go(func() { m.insist(tx) })
				}
			}
			for committed := 0; committed < len(txs); {
				require.Eventually(t, func() bool { return len(m.Txs()) > 0 }, patience, time.Millisecond, "%d have been committed", committed)
				committed += m.commitSome(2000)
			}
			clients.Wait()
			require.Eventually(t, func() bool {
				m.Pool.mu.Lock()
				defer m.Pool.mu.Unlock()
				return len(m.early)+m.served+len(m.queue.byID)+len(m.queue.owed) == 0 && fromListed.Get(peerKey).(*peer).lobby.bytes == 0
			}, patience, time.Millisecond)
		})
	}
}

// insist gives up at random moments, and sends again. It is the only one to bring its transaction, which must be here only if it is told so.
func (c *chain) insist(tx []byte) {
	for wait := time.Millisecond; c.t.Context().Err() == nil && !c.t.Failed(); wait = min(2*wait, time.Second) {
		ctx, cancel := context.WithTimeout(c.t.Context(), rand.N(wait))
		err := c.submitSince(ctx, tx, time.Now())
		if cancel(); err == nil {
			return
		} else if c.Knows(IDOf(tx)) {
			c.t.Errorf("it was kept after the answer %q", err)
		}
	}
}

// commitSome makes a block as consensus would, and returns its size.
func (c *chain) commitSome(bytes int64) int {
	defer c.tend()
	if c.Pool.app != nil {
		defer c.Pool.app.Check()()
	}
	txs, height, now := c.Propose(bytes), c.app.LastBlockHeight()+1, time.Now()
	written := c.ledger.iavl.write()
	res, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: now, Txs: txs})
	if err == nil {
		_, err = c.app.Commit()
	}
	written()
	require.NoError(c.t, err)
	for _, result := range res.TxResults {
		require.True(c.t, ran(result), result.Log)
	}
	require.NoError(c.t, c.Committed(height, now, txs, res.TxResults))
	return len(txs)
}
