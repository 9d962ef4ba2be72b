package changeovertest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Incumbent is for an application that has wiring.Config.Incumbent. seat edits the default genesis, so that this module starts with the given validators.
func Incumbent(seat func(cdc codec.Codec, genesis map[string]json.RawMessage, validators []abci.ValidatorUpdate)) Option {
	return func(s *setup) { s.seatIncumbent = seat }
}

// Source has the chain hand over to a source of your own too. offer changes the state, if need be,
// so that the source offers the given keys and no others, and returns a plan's terms for it. Give it once for each source.
func Source(offer func(ctx sdk.Context, validators []abci.ValidatorUpdate) (types.Terms, error)) Option {
	return func(s *setup) { s.sources = append(s.sources, offer) }
}

func updatesOf(validators []validator) []abci.ValidatorUpdate {
	return types.UpdatesOf(listOf(validators).Set())
}

// visitSources hands over to each of the application's own, in turn.
func (c *chain) visitSources() error {
	for i, offer := range c.sources {
		c.doing = fmt.Sprint("preparing source ", i+1)
		next := c.newValidators(fmt.Sprint("source", i))
		terms, err := offer(c.betweenBlocks(), updatesOf(next))
		if err != nil {
			return err
		}
		c.doing = "handing over to " + types.KindOf(terms)
		if err := c.handOver(terms, next); err != nil {
			return err
		}
		if err := c.checkOffer(); err != nil {
			return err
		}
		c.doing = "a validator of " + types.KindOf(terms) + " misbehaves"
		if err := c.misbehave(); err != nil {
			return err
		}
	}
	return nil
}

// checkOffer asks for the status, and so for the source's offer, on a state that would keep what was written.
func (c *chain) checkOffer() error {
	base := c.parts.App
	before := base.CommitMultiStore().WorkingHash()
	if _, err := base.GRPCQueryRouter().Route(statusQuery)(c.betweenBlocks(), &abci.RequestQuery{}); err != nil {
		return err
	}
	if !bytes.Equal(before, base.CommitMultiStore().WorkingHash()) {
		return errors.New("the source writes to the state when it is asked for its offer, which queries do too: write in its EndBlock or Activated instead")
	}
	return nil
}

// checkModules holds each module's Current against all the updates that it has returned.
func (c *chain) checkModules() error {
	for name, current := range c.parts.Currents {
		ctx, _ := c.betweenBlocks().CacheContext()
		validators, err := current(ctx)
		if err != nil && !errors.Is(err, types.ErrNoSetYet) {
			return err
		}
		if !slices.Equal(handoff.Set{}.Apply(types.ChangesOf(validators)), c.returned[name]) {
			return fmt.Errorf("the Current of the source %q is not what that module's validator updates add up to: leave out any change that it has yet to return", name)
		}
	}
	return nil
}
