package keeper

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// InitGenesis restores the module and returns the chain's first validators.
// It must run after staking and genutil.
func (k *Keeper) InitGenesis(ctx sdk.Context, genesis types.GenesisState) ([]abci.ValidatorUpdate, error) {
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	ctx, err := k.withConsensusParams(ctx)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(k.importSigners(ctx, genesis), k.barConvicted(ctx), k.importNotices(ctx, genesis.Leaving), k.SetTxRules(ctx, genesis.TxRules)); err != nil {
		return nil, err
	}
	if err := k.carryOver(ctx, genesis.CarriedOver); err != nil {
		return nil, err
	}
	activeSet := genesis.ActiveSet
	activeSet.Departing, activeSet.Unsent = nil, len(activeSet.Outgoing) > 0
	if activeSet.HeldFrom >= max(ctx.BlockHeight(), 1) { // the chain counts its heights from one again, and so does staking
		activeSet.HeldFrom = beforeGenesis
	}
	nameSources(genesis)
	for _, changeover := range genesis.Changeovers {
		if changeover.Phase.Swapped() {
			changeover = withHandoffAt(changeover, handoffAfterRestart(changeover, activeSet, max(ctx.BlockHeight(), 1)))
		}
		if err := k.changeovers.Set(ctx, changeover.Id, changeover); err != nil {
			return nil, err
		}
	}
	if genesis.Queued != nil {
		if err := k.queued.Set(ctx, *genesis.Queued); err != nil {
			return nil, err
		}
	}
	for _, offence := range genesis.Unpunished {
		offence.At.Height = min(offence.At.Height, max(ctx.BlockHeight(), 1)-1) // as each L is, if heights begin again
		if err := k.keepOffence(ctx, offence); err != nil {
			return nil, err
		}
	}

	if err := k.importEvidence(ctx, genesis); err != nil {
		return nil, err
	}

	if len(activeSet.Validators) == 0 {
		genesis.Incumbent = k.startsOn
		offered, err := k.offerOn(ctx, types.IncumbentTerms(genesis.Incumbent))
		if err != nil {
			return nil, err
		}
		activeSet.Validators = types.ValidatorsOf(offered.Without(types.AddressSetOf(activeSet.Shed)))
	}
	if genesis.Incumbent != "" {
		if err := k.firstSource.Set(ctx, genesis.Incumbent); err != nil {
			return nil, err
		}
	}
	first := types.SetOf(nextSigners(activeSet))
	if err := errors.Join(types.CheckSet(ctx, types.SetOf(activeSet.Validators)), types.CheckSet(ctx, first)); err != nil {
		return nil, err
	}
	if ctx.ExecMode() == sdk.ExecModeFinalize { // an upgrade, in which CometBFT keeps the set that it has
		if err := checkGiven(ctx, first); err != nil {
			return nil, err
		}
	} else if err := k.startPriorities(ctx, first); err != nil {
		return nil, err
	}
	if err := k.noteScale(ctx, max(ctx.BlockHeight(), 1), nextScale(activeSet), 1); err != nil {
		return nil, err
	}
	version := max(genesis.Version, 1) // an export of version 1 has none
	return types.UpdatesOf(first), errors.Join(k.activeSet.Set(ctx, activeSet), k.migrateFrom(ctx, version), k.CheckSources(ctx))
}

// HasGenesis is false if the module manager has skipped [Keeper.InitGenesis], as it does for a file that lacks the module's section.
func (k *Keeper) HasGenesis(ctx sdk.Context) (bool, error) { return k.activeSet.Has(ctx) }

func (k *Keeper) offerOn(ctx sdk.Context, terms types.Terms) (handoff.Set, error) {
	source, err := k.sourceOn(terms)
	if err != nil {
		return nil, err
	}
	return source.Offer(ctx)
}

// nextSigners is the set that the last header names for the block after it. A
// chain that started from an export on any other could not be followed by a light client.
func nextSigners(activeSet types.ActiveSet) []types.Validator {
	if len(activeSet.Outgoing) > 0 {
		return activeSet.Outgoing
	}
	return activeSet.Validators
}

// nextScale is that of [nextSigners].
func nextScale(activeSet types.ActiveSet) int64 {
	if len(activeSet.Outgoing) > 0 {
		return activeSet.OutgoingScale
	}
	return activeSet.Scale
}

// nameSources notes who answers for each seat and offence, before their heights are moved.
func nameSources(genesis types.GenesisState) {
	name := func(source **types.SourceRef, height int64) {
		inPower, _ := types.History(genesis.Changeovers).InPowerAt(height)
		*source = cmp.Or(*source, &types.SourceRef{PlanId: inPower.Id})
	}
	for _, changeover := range genesis.Changeovers {
		for i, seat := range changeover.Overlap.GetSeats() {
			name(&changeover.Overlap.Seats[i].Source, seat.HandoffHeight)
		}
	}
	for _, offences := range [][]types.Offence{genesis.Unpunished, genesis.Reports} {
		for i, offence := range offences {
			name(&offences[i].Source, offence.At.Height)
		}
	}
}

// withHandoffAt moves L, and the overlap's seats with it.
func withHandoffAt(changeover types.Changeover, height int64) types.Changeover {
	for i, seat := range changeover.Overlap.GetSeats() {
		if seat.HandoffHeight >= min(changeover.HandoffHeight, height) {
			changeover.Overlap.Seats[i].HandoffHeight = height
		}
	}
	changeover.HandoffHeight = height
	return changeover
}

// handoffAfterRestart is L, for a chain whose first block has the given height.
func handoffAfterRestart(changeover types.Changeover, activeSet types.ActiveSet, first int64) int64 {
	// Exported at H: the first block returns the swap again, and the old set signs the one after.
	// Block L, which records its own hash, may also return a set: the one without those who are passed over.
	if changeover.Phase == types.PhaseCommitted && activeSet.Unsent && len(changeover.HandoffHash) == 0 {
		return first + 1
	}
	// The new set signs from the first block, even if the chain counts its heights from one again.
	return min(changeover.HandoffHeight, first-1)
}

// ExportGenesis is the inverse of [Keeper.InitGenesis].
func (k *Keeper) ExportGenesis(ctx sdk.Context) (types.GenesisState, error) {
	history, err := k.History(ctx)
	if err != nil {
		return types.GenesisState{}, err
	}
	activeSet, err := k.setToExport(ctx)
	if err != nil {
		return types.GenesisState{}, err
	}
	startedOn, err := k.startedOn(ctx)
	if err != nil {
		return types.GenesisState{}, err
	}
	genesis := types.GenesisState{Changeovers: history, Incumbent: startedOn, ActiveSet: activeSet}
	if genesis.Queued, err = stored.OrNil(k.queued.Get(ctx)); err != nil {
		return types.GenesisState{}, err
	}
	if genesis.TxRules, err = k.TxRules(ctx); err != nil {
		return types.GenesisState{}, err
	}
	// The state's own, since an export runs no migration.
	if genesis.Version, err = stored.OrZero(k.version.Get(ctx)); err != nil {
		return types.GenesisState{}, err
	}
	if genesis.Unpunished, err = stored.Values(ctx, k.unpunished); err != nil {
		return types.GenesisState{}, err
	}
	if err := k.exportEvidence(ctx, &genesis); err != nil {
		return types.GenesisState{}, err
	}
	notices, err := readBlockInfos(ctx, k.notices)
	if err != nil {
		return types.GenesisState{}, err
	}
	genesis.Leaving = types.AddressesOf(handoff.Heartbeats(notices).Ready())
	return k.exportSigners(ctx, genesis)
}

// setToExport is the active set, unless staking or another module is in power and the export has changed its validators since the last block.
// That is how a stalled chain restarts without those who are gone for good, as by --jail-allowed-addrs.
func (k *Keeper) setToExport(ctx sdk.Context) (types.ActiveSet, error) {
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return activeSet, err
	}
	activeSet.Departing = nil
	history, err := k.historySince(ctx, math.MaxInt64)
	if err != nil {
		return activeSet, err
	}
	terms, err := k.termsAt(ctx, history, math.MaxInt64)
	if _, isModule := terms.(*types.ModuleTerms); err != nil || !isModule && !types.SameKind(terms, &types.StakingTerms{}) {
		return activeSet, err
	}
	staked, err := k.offerOn(ctx, terms)
	if err != nil {
		return activeSet, err
	}
	shed := types.AddressSetOf(activeSet.Shed)
	wanted := staked.Without(shed)
	seated := activeSet.Own()
	unchanged := slices.Equal(handoff.Shedding{Offered: staked, Shed: shed}.Seats(history.Latest().Rules(), seated, shed), seated) ||
		bytes.Equal(activeSet.HeldHash, types.HashOf(staked))
	if usable := wanted.Validate() == nil; unchanged || !usable {
		return activeSet, nil
	}
	return types.ActiveSet{
		Validators: types.ValidatorsOf(wanted), Shed: activeSet.Shed, ShedPower: staked.Only(shed).Total(), Unseated: types.ValidatorsOf(staked.Only(shed)),
		LastSigners: activeSet.LastSigners, ScaledTotals: activeSet.ScaledTotals,
	}, nil
}

// GenesisValidators is the set that signs next, for an exported genesis file. Staking's
// own list is not it, once the chain has changed hands.
func (k *Keeper) GenesisValidators(ctx sdk.Context) ([]cmttypes.GenesisValidator, error) {
	activeSet, err := k.setToExport(ctx)
	if err != nil {
		return nil, err
	}
	signers := nextSigners(activeSet)
	validators := make([]cmttypes.GenesisValidator, len(signers))
	for i, validator := range signers {
		key, err := validator.PubKey.Parse()
		if err != nil {
			return nil, err
		}
		validators[i] = cmttypes.GenesisValidator{Address: key.Address(), PubKey: key, Power: validator.Power}
	}
	return validators, nil
}
