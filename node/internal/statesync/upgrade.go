package statesync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/join"
	"example.org/changeover/node/internal/unverified"
)

// notedUpgrade returns the height of the last that the home knows the chain to have had, or 0.
func notedUpgrade(h *home.Home) int64 {
	known := h.Anchor.Read()
	at := known.Upgraded
	// It may have halted for one on this chain, though an earlier version, or a start that met damage, noted nothing.
	skipped := h.ServerCtx.Viper.GetIntSlice(server.FlagUnsafeSkipUpgrades)
	if halted := appstore.HaltedForUpgrade(h); known.Height > 0 && !slices.Contains(skipped, int(halted)) {
		at = max(at, halted)
	}
	return at
}

// checkReplayable fails after one, since the node's binary is then not that of the first block.
func checkReplayable(h *home.Home) error {
	if h.GenesisIsUnverified {
		return fmt.Errorf("the genesis file is only an RPC server's word: run join, or check the file and remove %s", unverified.Path(h.Comet))
	}
	if at := notedUpgrade(h); at > h.Genesis.InitialHeight {
		return fmt.Errorf("the chain had a software upgrade at height %d, so one binary cannot replay it: to do that with each in turn, remove %s", at, h.Anchor.Path())
	}
	return nil
}

// isArriving reports whether a node has a state that its binary has never followed the chain from, and that may be from before an
// upgrade: it has not been ready since it got that state, or its operator has had it join at a later block.
func (s *Syncer) isArriving(height int64) bool {
	return s.Data.IsReplacing() || s.Comet.StateSync.Enable && s.Comet.StateSync.TrustHeight > height+1
}

// OnRefusal has such a node, or one that is replaying the chain, restart and look for a later state. It returns for any other.
func (s *Syncer) OnRefusal(app *application.Observed, req *abci.RequestFinalizeBlock, failure error) {
	keeper := s.keeper.Load()
	replaying := s.arrival.fromGenesis && keeper != nil && keeper.Node.ConsensusReactor().WaitSync()
	if s.isPlannedHalt(app, req.Height, req.Time) || !replaying && !s.isArriving(req.Height-1) {
		return
	}
	err := intent{Chain: s.Genesis.ChainID, Height: req.Height - 1, Refusal: failure.Error(), Planned: app.PlannedUpgrade(), UpgradeCount: app.UpgradeCount()}.save(s.Home)
	if s.Anchor.Read().Height < req.Height { // It may have no other block to trust.
		err = errors.Join(err, s.Anchor.Save(req.Height, req.Hash))
	}
	s.restartForLaterState(err)
}

// onUnloadable is [Syncer.OnRefusal] for a state that the binary cannot even load, as when an upgrade since has added a store.
// The RPC servers say what upgrade that state awaits. If they have pruned it, the chain is long past that.
func (s *Syncer) onUnloadable(ctx context.Context, height int64, failure error) {
	trust, err := s.Anchor.RootOfTrust()
	if err != nil || height == 0 || !s.isArriving(height) || appstore.HaltedForUpgrade(s.Home) == height+1 {
		return
	}
	refused := intent{Chain: s.Genesis.ChainID, Height: height, Refusal: "the application cannot load the state before it: " + failure.Error()}
	plan, err := FetchPlan(ctx, s.Home, height+1)
	if err == nil {
		refused.UpgradeCount, err = join.ProvenValue(ctx, join.Config{Comet: s.Comet, Genesis: s.Genesis, Trust: trust}, upgradetypes.StoreKey, application.UpgradeCountKey, height)
	}
	if err == nil {
		refused.Planned = plan.Height
	}
	s.restartForLaterState(errors.Join(refused.save(s.Home), os.Remove(s.Data.Path(datadir.Building))))
}

// restartForLaterState returns only if the intent could not be noted.
func (s *Syncer) restartForLaterState(noting error) {
	if noting != nil {
		s.Log.Error("Cannot note that the node needs a later state", "err", noting)
		return
	}
	s.Recovery.Restart("this binary cannot go on from the node's state")
	select {} // or block sync would end the process
}

// FetchPlan is for an upgrade that is done, of which the state keeps only the name and the height. A supervisor
// may run whatever the plan's info names, so that is taken only with a proof from the state before the upgrade.
func FetchPlan(ctx context.Context, h *home.Home, height int64) (plan upgradetypes.Plan, _ error) {
	trust, err := h.Anchor.RootOfTrust()
	if err != nil {
		return plan, err
	}
	encoded, err := join.ProvenValue(ctx, join.Config{Comet: h.Comet, Genesis: h.Genesis, Trust: trust}, upgradetypes.StoreKey, upgradetypes.PlanKey(), height-1)
	if err == nil {
		err = plan.Unmarshal(encoded)
	}
	return plan, err
}
