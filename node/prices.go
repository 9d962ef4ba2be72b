package node

import (
	"slices"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mempool/prices"
)

func (f *follower) openPrices() *prices.Board {
	return prices.New(prices.Config{
		ChainID: f.Genesis.ChainID, Own: prices.Terms{Prices: f.SDK.GetMinGasPrices(), TxBytes: f.Comet.Mempool.MaxTxBytes},
		Self: f.env.PubKey.Address(), Attest: f.guard.Attest, Doubt: f.guard.Doubt, Tip: f.tip,
		Relays: f.Comet.Mempool.Broadcast,
		Peers: func() []p2p.Peer { // the first quote that a stranger got would show whose node this is
			return slices.DeleteFunc(slices.Clone(comet.Peers(f.cmt.Switch())), func(peer p2p.Peer) bool { return !f.Listed(peer.ID()) })
		},
		Validators: func(after int64) *cmttypes.ValidatorSet {
			state, _ := f.env.StateStore.Load() // which is empty after a failure
			if state.LastBlockHeight < after {  // as it is for a moment after the application's commit
				return state.NextValidators
			}
			return state.Validators
		},
	})
}
