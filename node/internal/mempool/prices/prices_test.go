package prices

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/tip"
	changeover "example.org/changeover/x/changeover/types"
)

// A chain has three validators of equal power.
type chain struct {
	t    *testing.T
	keys []ed25519.PrivKey
	set  *cmttypes.ValidatorSet
	tip  *tip.Tip
	// These are of the next node to start.
	txBytes  int
	leastTip uint64
	standsBy *atomic.Bool
}

func newChain(t *testing.T) *chain {
	c := &chain{t: t, tip: tip.New(1), txBytes: 1000, standsBy: new(atomic.Bool)}
	var members []*cmttypes.Validator
	for i := range 3 {
		c.keys = append(c.keys, ed25519.GenPrivKey())
		members = append(members, cmttypes.NewValidator(c.keys[i].PubKey(), 1))
	}
	c.set = cmttypes.NewValidatorSet(members)
	return c
}

type link struct {
	p2p.Peer
	to *mux.Mux
}

func (*link) IsRunning() bool        { return true }
func (*link) NodeInfo() p2p.NodeInfo { return p2p.DefaultNodeInfo{Channels: mux.Channels} }

func (l *link) TrySend(envelope p2p.Envelope) bool {
	envelope.Src = l
	l.to.Receive(envelope)
	return true
}

// start runs a node that tells some others what it knows.
func (c *chain) start(key ed25519.PrivKey, price string, tells ...*Board) *Board {
	asked, err := sdk.ParseDecCoins(price)
	require.NoError(c.t, err)
	var peers []p2p.Peer
	for _, other := range tells {
		peers = append(peers, &link{to: mux.New(other.Handler())})
	}
	standsBy := c.standsBy
	c.standsBy = new(atomic.Bool)
	b := New(Config{
		Doubt: func() error {
			if standsBy.Load() {
				return errors.New("another process has the lease")
			}
			return nil
		},
		Own: Terms{asked, c.txBytes, c.leastTip}, Self: key.PubKey().Address(), Tip: c.tip, Peers: func() []p2p.Peer { return peers }, Relays: true,
		Validators: func(int64) *cmttypes.ValidatorSet { return c.set },
		Attest: func(text []byte) (a changeover.Attestation, err error) {
			a.Signature, err = key.Sign(text)
			return a, err
		},
	})
	go b.Run(c.t.Context())
	time.Sleep(time.Second)
	return b
}

func (c *chain) reach(height int64) {
	c.tip.Commit(tip.Block{Height: height})
	time.Sleep(time.Second)
}

// paying wants 100 gas.
func paying(fee int64, message string) cmttypes.Tx {
	tx, _ := (&txtypes.Tx{
		Body:     &txtypes.TxBody{Messages: []*codectypes.Any{{TypeUrl: message}}},
		AuthInfo: &txtypes.AuthInfo{Fee: &txtypes.Fee{GasLimit: 100, Amount: sdk.NewCoins(sdk.NewInt64Coin("coin", fee))}},
	}).Marshal()
	return tx
}

func TestAPriceIsMetOnceOverAThirdOfThePowerQuotesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		sentry := c.start(ed25519.GenPrivKey(), "0.1coin", node)
		c.start(c.keys[0], "0.1coin", sentry)
		require.False(t, node.Met(paying(100, "send")))
		c.start(c.keys[1], "0.205coin", sentry)
		require.True(t, node.Met(paying(21, "send")))
		require.False(t, node.Met(paying(20, "send")))
		require.False(t, node.Met(paying(21, string(make([]byte, 1000)))), "it is too large for them")
		c.reach(10 * lifeBlocks)
		require.True(t, node.Met(paying(21, "send")), "quotes are renewed")
		c.start(c.keys[1], "1coin", sentry)
		require.False(t, node.Met(paying(21, "send")), "it has restarted with a higher price")
	})
}

func TestNoQuoteComesThroughANodeThatAsksMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		sentry := c.start(ed25519.GenPrivKey(), "1coin", node)
		for _, key := range c.keys {
			c.start(key, "0.1coin", sentry)
		}
		require.False(t, node.Met(paying(10, "send")))
	})
}

func TestAForgedQuoteCountsForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		for _, key := range c.keys {
			q := &Quote{Validator: key.PubKey().Address(), Height: 1, TxBytes: 1000}
			q.Signature, _ = ed25519.GenPrivKey().Sign(q.text(""))
			quotes.TrySend(&link{to: mux.New(node.Handler())}, q)
		}
		time.Sleep(time.Second)
		require.False(t, node.Met(paying(10, "send")))
	})
}

func TestBlocksShowWhatUnmodifiedValidatorsTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		teach := func() {
			for _, key := range c.keys[:2] {
				require.False(t, node.Met(paying(10, "send")))
				node.Taken(1, key.PubKey().Address(), paying(10, "send"))
				node.Taken(1, key.PubKey().Address(), paying(1, "relay"))
			}
			require.True(t, node.Met(paying(10, "send")))
		}
		teach()
		require.False(t, node.Met(paying(9, "send")), "a chain may let relays through for less")
		node.PassedOver(1)
		teach()
		c.reach(1 + lifeBlocks)
		require.False(t, node.Met(paying(10, "send")))
	})
}

func TestNoQuoteComesThroughANodeThatTakesOnlySmallerTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		c.txBytes = 100
		sentry := c.start(ed25519.GenPrivKey(), "", node)
		c.txBytes = 1000
		for _, key := range c.keys {
			c.start(key, "", sentry)
		}
		require.False(t, node.Met(paying(10, string(make([]byte, 500)))))
	})
}

func TestAQuoteStopsCountingOnceItsWayHasClosed(t *testing.T) {
	if knownbug.Open(t, "V75", "no way leads to the validators") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		sentry := c.start(ed25519.GenPrivKey(), "0.1coin", node)
		for _, key := range c.keys {
			c.start(key, "0.1coin", sentry)
		}
		synctest.Wait()
		sentry.talking.Lock()
		sentry.config.Own.Prices = sdk.NewDecCoins(sdk.NewInt64DecCoin("coin", 1))
		sentry.talking.Unlock()
		c.reach(20)
		require.False(t, node.Met(paying(10, "send")), "no way leads to the validators")
	})
}

func TestOnlyTheProcessThatSignsForAKeyQuotesItsPrice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		c.start(c.keys[0], "0.1coin", node)
		dearWaits := c.standsBy
		dear := c.start(c.keys[1], "1coin", node)
		cheapWaits := c.standsBy
		cheapWaits.Store(true)
		c.start(c.keys[1], "0.1coin", node, dear)
		require.False(t, node.Met(paying(10, "send")), "a standby proposes nothing")
		for i, cheapSigns := range []bool{true, false} {
			dearWaits.Store(cheapSigns)
			cheapWaits.Store(!cheapSigns)
			c.reach(int64(2 + i))
			require.Equal(t, cheapSigns, node.Met(paying(10, "send")))
		}
	})
}

func TestAQuoteThatIsNotRenewedLapsesWithinAMinuteButNotInAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newChain(t)
		node := c.start(ed25519.GenPrivKey(), "")
		sentry := c.start(ed25519.GenPrivKey(), "0.1coin", node)
		for _, key := range c.keys {
			c.start(key, "0.1coin", sentry)
		}
		for height := int64(2); height <= 100; height++ {
			c.reach(height)
			require.True(t, node.Met(paying(10, "send")))
		}
		sentry.talking.Lock()
		sentry.config.Relays = false
		sentry.talking.Unlock()
		time.Sleep(time.Hour)
		require.True(t, node.Met(paying(10, "send")))
		for height := int64(101); height <= 160; height++ {
			c.reach(height)
		}
		require.False(t, node.Met(paying(10, "send")))
	})
}

func TestAnEthereumTransactionMustOfferTheValidatorsTip(t *testing.T) {
	const ethereum = "/cosmos.evm.vm.v1.MsgEthereumTx"
	for _, quoted := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, offered := newChain(t), uint64(5)
			node := c.start(ed25519.GenPrivKey(), "")
			node.config.EthereumTip, c.leastTip = func([]byte) uint64 { return offered }, 5
			for _, key := range c.keys {
				if quoted {
					c.start(key, "", node)
				} else {
					node.Taken(1, key.PubKey().Address(), paying(10, ethereum))
				}
			}
			require.True(t, node.Met(paying(10, ethereum)))
			offered--
			require.False(t, node.Met(paying(10, ethereum)))
			require.Equal(t, quoted, node.Met(paying(10, "send")))
		})
	}
}
