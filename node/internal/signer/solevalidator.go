package signer

import (
	"sync/atomic"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// ForComet is the guard as CometBFT is to be given it. A fetched state comes without the vote extensions of its last commit, and a proposer that
// lacks them panics. So CometBFT fetches one block before it starts consensus, but not for a set's only validator, which is therefore disguised.
func (g *Guard) ForComet(states comet.StateStore, blocks *comet.BlockStore) (types.PrivValidator, error) {
	if blocks.Height() > 0 {
		return g, nil
	}
	state, err := states.Load()
	if err != nil || state.LastBlockHeight == 0 || state.Validators.Size() > 1 || !state.ConsensusParams.ABCI.VoteExtensionsEnabled(state.LastBlockHeight) {
		return g, err
	}
	return &disguised{PrivValidator: g}, nil
}

// A disguised signer names a stranger's key the first time that it is asked, which is when CometBFT decides on block sync. Consensus and the RPC ask again.
type disguised struct {
	types.PrivValidator
	asked atomic.Bool
}

func (d *disguised) GetPubKey() (crypto.PubKey, error) {
	if !d.asked.Swap(true) {
		return ed25519.GenPrivKey().PubKey(), nil
	}
	return d.PrivValidator.GetPubKey()
}
