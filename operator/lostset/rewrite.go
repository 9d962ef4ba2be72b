package lostset

import (
	"encoding/json"
	"errors"
	"maps"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/jsonpb"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/x/changeover/types"
)

// rewrite makes the genesis file of a chain that a plan has handed to its list after the export's last block.
// The plan is an ordinary one, so the list is paid and amended as any other, and proposals that were drafted before it are stale.
func (g *Genesis) rewrite(chainID string, start time.Time, plan types.Plan, list *types.ListTerms, carried *types.CarriedOver) ([]byte, error) {
	whole, consensus, state, ours := maps.Clone(g.whole), maps.Clone(g.consensus), maps.Clone(g.state), maps.Clone(g.ours)
	var history []object
	if ours["changeovers"] != nil {
		if err := ours.get("changeovers", &history); err != nil {
			return nil, err
		}
	}
	for _, past := range history {
		if err := conclude(past, start); err != nil {
			return nil, err
		}
	}
	// It is settled at once, since nothing that was signed under the old id is evidence under the new.
	added, addedErr := objectOf(&types.Changeover{
		Id: uint64(len(history)) + 1, Plan: plan, Phase: types.PhaseSettled,
		Planned: types.BlockInfo{Height: g.Height, Time: start}, HandoffHeight: g.Height, SwitchTime: start,
	})
	active, activeErr := objectOf(&types.ActiveSet{Validators: types.ValidatorsOf(list.Set())})
	validators, err := genesisValidators(list)
	if err := errors.Join(addedErr, activeErr, err); err != nil {
		return nil, err
	}
	ours.set("changeovers", append(history, added))
	ours.set("active_set", active)
	delete(ours, "leaving")
	delete(ours, "queued")
	if carried != nil {
		section, err := objectOf(carried)
		if err != nil {
			return nil, err
		}
		ours.set("carried_over", section)
	}
	state.set(types.ModuleName, ours)
	consensus["validators"] = validators
	whole.set("app_state", state)
	whole.set("consensus", consensus)
	whole.set("chain_id", chainID)
	whole.set("genesis_time", start)
	// An export copies these from its node's own genesis file and binary, so two nodes' could differ.
	for _, key := range []string{"app_hash", "app_name", "app_version"} {
		delete(whole, key)
	}
	return encode(whole), nil
}

// conclude cancels a plan whose set has signed no block, and ends an overlap. Either would bring lost keys back.
func conclude(changeover object, now time.Time) error {
	var name string
	if err := changeover.get("phase", &name); err != nil {
		return err
	}
	if phase := types.Phase(types.Phase_value[name]); phase.Pending() || phase == types.PhaseCommitted {
		changeover.set("phase", types.PhaseCancelled.String())
		for _, key := range []string{"handoff_height", "handoff_hash", "armed_height", "late_validators", "passed_over", "overlap"} {
			delete(changeover, key)
		}
	}
	var overlap object
	if changeover["overlap"] == nil {
		return nil
	}
	if err := changeover.get("overlap", &overlap); err != nil || overlap == nil {
		return err
	}
	if running := overlap["ended"] == nil || string(overlap["ended"]) == "null"; running {
		overlap.set("ended", now)
		changeover.set("overlap", overlap)
	}
	return nil
}

// objectOf leaves out empty fields, which the daemon of an earlier release might not know.
func objectOf(message proto.Message) (o object, _ error) {
	text, err := (&jsonpb.Marshaler{OrigName: true}).MarshalToString(message)
	if err != nil {
		return nil, err
	}
	return o, json.Unmarshal([]byte(text), &o)
}

func genesisValidators(list *types.ListTerms) ([]byte, error) {
	validators := make([]cmttypes.GenesisValidator, len(list.Validators))
	for i, listed := range list.Validators {
		key, err := listed.PubKey.Parse()
		if err != nil {
			return nil, err
		}
		validators[i] = cmttypes.GenesisValidator{Address: key.Address(), PubKey: key, Power: listed.Power, Name: listed.Name}
	}
	return cmtjson.Marshal(validators)
}
