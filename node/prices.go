package node

import (
	"slices"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mempool/prices"
)

// A TipReader is an application with an EVM. Without it, no validator that asks for a tip is known to take any Ethereum transaction.
type TipReader interface {
	// EthereumTip is what a transaction offers over the latest base fee, for each unit of gas, or 0. It may be called beside any other call.
	EthereumTip(tx []byte) uint64
}

// leastEthereumTip reads cosmos/evm's settings. A price-limit of 1, the default, asks only that there be a price.
func (f *follower) leastEthereumTip() uint64 {
	tip := f.ServerCtx.Viper.GetUint64("evm.min-tip")
	if limit := f.ServerCtx.Viper.GetUint64("evm.mempool.price-limit"); limit > 1 {
		return max(tip, limit)
	}
	return tip
}

func (f *follower) openPrices() *prices.Board {
	return prices.New(prices.Config{
		ChainID: f.Genesis.ChainID, Own: prices.Terms{Prices: f.SDK.GetMinGasPrices(), TxBytes: f.Comet.Mempool.MaxTxBytes, Tip: f.leastEthereumTip()},
		Self: f.env.PubKey.Address(), Attest: f.guard.Attest, Doubt: f.guard.Doubt, Tip: f.tip,
		Relays: f.Comet.Mempool.Broadcast, EthereumTip: f.ethereumTip,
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
