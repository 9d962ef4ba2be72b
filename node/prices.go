package node

import (
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mempool/prices"
)

func (f *follower) openPrices() *prices.Board {
	return prices.New(prices.Config{
		ChainID: f.Genesis.ChainID, Own: prices.Terms{Prices: f.SDK.GetMinGasPrices(), TxBytes: f.Comet.Mempool.MaxTxBytes},
		Self: f.env.PubKey.Address(), Attest: f.guard.Attest, Tip: f.tip,
		Peers: func() []p2p.Peer { return comet.Peers(f.cmt.Switch()) }, Relays: f.Comet.Mempool.Broadcast,
		Validators: func(after int64) *cmttypes.ValidatorSet {
			state, _ := f.env.StateStore.Load() // which is empty after a failure
			if state.LastBlockHeight < after {  // as it is for a moment after the application's commit
				return state.NextValidators
			}
			return state.Validators
		},
	})
}
