package node

import "example.org/changeover/node/internal/transition"

func (f *follower) openReadiness() *transition.Readiness {
	config := transition.Config{
		ChainID: f.Genesis.ChainID, Home: f.Comet.RootDir, Address: f.env.PubKey.Address(), Key: transition.LocalKey(f.Comet, f.env.PubKey),
		Tip: f.tip, Blocks: f.cmt.BlockStore(), App: f.ownQueries(), Executed: f.app, Watch: &f.app.Heartbeats,
		Mempool: f.mempool, Guard: f.guard, ClaimReady: f.Hooks.ClaimReady, Log: f.Log,
		BlockTimeTolerance: f.Comet.Consensus.BlockTimeTolerance, IsMinor: f.isMinor,
	}
	if f.archive != nil {
		config.Archive = f.archive
	}
	return transition.New(config)
}
