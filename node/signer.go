package node

import (
	"context"
	"errors"
	"fmt"
	"os"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/signer"
)

// exitKeyInUse is sysexits' EX_CONFIG. The unit in deploy/ does not restart a node that exits with it.
const exitKeyInUse = 78

// exitIfKeyIsInUse ends the process of a node that has stopped, since a daemon's main gives every error one status.
func exitIfKeyIsInUse(err error) error {
	if errors.Is(err, signer.ErrKeyInUse) {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(exitKeyInUse)
	}
	return err
}

func (f *follower) openSigner() (*signer.Guard, error) {
	config, err := signer.Open(f.Comet, f.Genesis.ChainID, f.CometLog)
	if err != nil {
		return nil, err
	}
	SyncConfig(f.Comet.RootDir) // the key may be new
	if f.Hooks.WrapSigner != nil {
		config.Signer = f.Hooks.WrapSigner(config.Signer)
	}
	config.Reach = func() signer.Reach {
		now := f.tip.Now()
		return signer.Reach{Proven: now.View.Proven, Commit: f.peers.Proof(), Unasked: !now.Surveyed, Halted: now.Halted}
	}
	config.WatchLease = f.app.WatchLease
	config.UpgradeHeight = appstore.HaltedForUpgrade(f.Home)
	_, blocks, err := f.Recovery.CometStores()
	if err != nil {
		return nil, err
	}
	if last := blocks.LoadBlockMeta(blocks.Height()); last != nil {
		config.LastBlock = last.Header.Time
	}
	if blocks.Height() == f.tip.Last().Height+1 {
		config.Unexecuted = blocks.Height()
	}
	return signer.New(config)
}

func (f *follower) claimLease(ctx context.Context) {
	f.guard.SendClaims(ctx, f.mempool.SubmitHeartbeat)
}

func (f *follower) signerForComet() (cmttypes.PrivValidator, error) {
	states, blocks, err := f.Recovery.CometStores()
	if err != nil {
		return nil, err
	}
	return f.guard.ForComet(states, blocks)
}
