package node

import (
	"sync/atomic"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
)

// signerForComet is the guard. A fetched state comes without the vote extensions of its last commit, and a proposer that lacks
// them panics. So CometBFT fetches one block before it starts consensus, but not for a set's only validator, which is therefore disguised.
func (f *follower) signerForComet() (cmttypes.PrivValidator, error) {
	states, blocks, err := f.Recovery.CometStores()
	if err != nil || blocks.Height() > 0 {
		return f.guard, err
	}
	state, err := states.Load()
	if err != nil || state.LastBlockHeight == 0 || state.Validators.Size() > 1 || !state.ConsensusParams.ABCI.VoteExtensionsEnabled(state.LastBlockHeight) {
		return f.guard, err
	}
	return &disguised{PrivValidator: f.guard}, nil
}

// A disguised signer names a stranger's key the first time that it is asked, which is when CometBFT decides on block sync. Consensus and the RPC ask again.
type disguised struct {
	cmttypes.PrivValidator
	asked atomic.Bool
}

func (d *disguised) GetPubKey() (crypto.PubKey, error) {
	if !d.asked.Swap(true) {
		return ed25519.GenPrivKey().PubKey(), nil
	}
	return d.PrivValidator.GetPubKey()
}
