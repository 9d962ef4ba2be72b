package courier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

const (
	optInsAtOnce = 16
	mostTags     = 9 // that fit in a validator's details
)

// optInProver shows the chain who has opted in or out. It goes by the difference between the provider's records
// and the chain's entries, so it also proves a tag again after its entry has lapsed or is outdated, or its validator has a new key.
type optInProver struct {
	follower
	line  *line
	shelf *listingShelf
}

// A choice is what an operator's record says, and the chain does not know yet.
type choice struct {
	operator string
	listing  *types.Listing     // nil for an opt-out
	known    *followtypes.Entry // may be nil
	outdated bool
}

// isNews reports whether a record is one that would change the operator's entry to the choice.
func (c choice) isNews(record followtypes.StakingRecord) bool {
	stillNamed := followed.Names(record, c.known.GetTag())
	switch {
	case c.listing == nil:
		return c.known.GetTag() != "" && !stillNamed
	case stillNamed: // of two tags the first stands, or couriers would prove them by turns
		return c.listing.Tag() == c.known.Tag && (c.outdated || !bytes.Equal(c.known.KeyHash, record.KeyHash()))
	}
	return followed.Names(record, c.listing.Tag())
}

func (p *optInProver) tend(ctx context.Context, plan followtypes.Following) error {
	if plan.Provider.Newest() == nil {
		return nil
	}
	choices, err := p.survey(ctx, plan)
	if err != nil {
		return err
	}
	// Those that the chain refuses must not always come first, and take all the time there is.
	rand.Shuffle(len(choices), func(i, j int) { choices[i], choices[j] = choices[j], choices[i] })
	for some := range slices.Chunk(choices, optInsAtOnce) {
		err = errors.Join(err, p.proveWhatHolds(ctx, plan, some))
	}
	return err
}

func (p *optInProver) survey(ctx context.Context, plan followtypes.Following) (choices []choice, _ error) {
	records, err := followed.Bonded(ctx, p.provider.chain)
	if err != nil {
		return nil, err
	}
	known := map[string]followtypes.OptIn{}
	for _, optIn := range plan.OptIns {
		known[optIn.Operator] = optIn
	}
	admitted := plan.Terms.Admission()
	for _, record := range records {
		optIn := known[strings.ToLower(record.OperatorAddress)] // staking keeps an address as it was written
		// An operator that keeps changing its mind costs one proof in each delay.
		if optIn.Waiting != nil && !optIn.Waiting.Refused {
			continue
		}
		c := choice{operator: record.OperatorAddress, known: optIn.Newest(), outdated: optIn.Outdated}
		settled := !c.outdated && followed.Names(record, c.known.GetTag()) && bytes.Equal(c.known.KeyHash, record.KeyHash())
		if !settled && admitted(c.operator) && plan.Provider.Has(record.KeyHash()) {
			if c.listing, err = p.listingFor(ctx, c, record); err != nil {
				return nil, err
			}
		}
		if c.isNews(record) {
			choices = append(choices, c)
		}
	}
	return choices, nil
}

// listingFor looks among those that are published, and then among those that the chain has ever taken. It may find none.
func (p *optInProver) listingFor(ctx context.Context, c choice, record followtypes.StakingRecord) (*types.Listing, error) {
	tags := types.TagsIn(record.Description.Details)
	for _, tag := range tags[:min(len(tags), mostTags)] {
		if c.listing = p.shelf.find(tag); c.listing == nil {
			answer, err := followtypes.NewQueryClient(p.chain.chain).Listing(ctx, &followtypes.QueryListingRequest{Tag: tag})
			if err != nil {
				return nil, err
			}
			c.listing = answer.Listing
		}
		if strings.EqualFold(c.listing.GetOperator(), c.operator) && c.listing.GetProviderChainId() == p.provider.chain.ID() && c.isNews(record) {
			return c.listing, nil
		}
	}
	return nil, nil
}

// proveWhatHolds halves a batch that is refused, so that one validator's mistake keeps nobody else out.
func (p *optInProver) proveWhatHolds(ctx context.Context, plan followtypes.Following, choices []choice) error {
	err := p.prove(ctx, plan, choices)
	refusal, refused := errors.AsType[*ibcclient.Refusal](err)
	switch half, only := len(choices)/2, choices[0]; {
	case !refused || refusal.Codespace != followtypes.ModuleName:
		return err
	case half > 0:
		return errors.Join(p.proveWhatHolds(ctx, plan, choices[:half]), p.proveWhatHolds(ctx, plan, choices[half:]))
	case errors.Is(err, followtypes.ErrNothingNew): // a rival was quicker
		return nil
	case errors.Is(err, followtypes.ErrInvalidListing):
		only.listing = nil // it may have given up an earlier one all the same
		return errors.Join(knownRisk{BadListing, fmt.Sprintf("%s: %v", only.operator, err)}, p.prove(ctx, plan, []choice{only}))
	}
	return fmt.Errorf("%s: %w", choices[0].operator, err)
}

// prove pays only for the choices that a header vouches for: the survey was on an endpoint's word, and of a newer state.
func (p *optInProver) prove(ctx context.Context, plan followtypes.Following, choices []choice) error {
	prover, updates, err := p.prover(ctx, plan)
	if err != nil {
		return err
	}
	var proofs []sdk.Msg
	var in, out []string
	for _, c := range choices {
		proof, record, err := prover.Record(ctx, c.operator)
		if errors.Is(err, followed.ErrNoValidator) || err == nil && !c.isNews(record) {
			continue
		} else if err != nil {
			return err
		}
		if stake, _ := proof.Staked(); c.listing != nil && !plan.Provider.Admits(record.KeyHash(), stake) {
			if c.listing = nil; !c.isNews(record) { // it may have given up an earlier one all the same
				continue
			}
		}
		if proof.Listing, proofs = c.listing, append(proofs, proof); c.listing != nil {
			in = append(in, c.listing.Name)
		} else {
			out = append(out, c.operator)
		}
	}
	if len(proofs) == 0 {
		return nil
	}
	if _, err = p.chain.forDuties.Submit(ctx, append(updates, proofs...)...); err == nil {
		p.line.paid("proved who has opted in or out", "in", in, "out", out)
	}
	return err
}
