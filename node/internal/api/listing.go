package api

import (
	cmtmempool "github.com/cometbft/cometbft/mempool"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
)

const listingBytes = 16 << 20

// BoundListing is an [Extension.Env] that ends the list of /unconfirmed_txs once that is large. The answer has the mempool's total beside its own count.
func BoundListing(env *rpccore.Environment) { env.Mempool = boundedListing{env.Mempool} }

type boundedListing struct{ cmtmempool.Mempool }

func (b boundedListing) ReapMaxTxs(most int) cmttypes.Txs {
	txs, bytes := b.Mempool.ReapMaxTxs(most), 0
	for i, tx := range txs {
		if bytes += len(tx); bytes >= listingBytes {
			return txs[:i+1]
		}
	}
	return txs
}
