package propose

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/doctor"
	"example.org/changeover/x/changeover/types"
)

const draftAnother = "draft one with `changeover propose plan`"

// Read finds the plan in a proposal's file, and what goes with it, for the doctor to examine.
func Read(text []byte) (*doctor.Draft, error) {
	var file proposal
	if err := json.Unmarshal(text, &file); err != nil {
		if syntax, malformed := errors.AsType[*json.SyntaxError](err); malformed {
			err = fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
		}
		return nil, fmt.Errorf("it is not a proposal in JSON (%w): %s", err, draftAnother)
	}
	var msgs []*codectypes.Any
	for i, raw := range file.Messages {
		msg, err := pack(raw)
		if err != nil {
			return nil, fmt.Errorf("message %d: %w: fix it, or %s", i+1, err, draftAnother)
		}
		msgs = append(msgs, msg)
	}
	draft, err := draftOf(msgs)
	if err == nil {
		draft.Submission = &file.Submission
	}
	return draft, err
}

// Fetch is Read for a proposal that has been submitted, and is yet to be decided.
func Fetch(ctx context.Context, network gather.Network, id uint64) (*doctor.Draft, error) {
	answer, err := gov.NewQueryClient(network.Chain).Proposal(ctx, &gov.QueryProposalRequest{ProposalId: id})
	if err != nil {
		return nil, fmt.Errorf("it cannot be read (%s): give an id that `query gov proposals` lists", gather.Brief(err))
	}
	if status := answer.Proposal.GetStatus(); status != gov.StatusDepositPeriod && status != gov.StatusVotingPeriod {
		return nil, fmt.Errorf("its vote is over (%s): `changeover doctor` checks a plan that has passed", status)
	}
	return draftOf(answer.Proposal.Messages)
}

// pack keeps only the type of another module's message.
func pack(raw json.RawMessage) (*codectypes.Any, error) {
	switch typeURL, err := typeOf(raw); {
	case err != nil:
		return nil, err
	case !isKnown(typeURL):
		return &codectypes.Any{TypeUrl: typeURL}, nil
	case typeURL == sdk.MsgTypeURL(&types.MsgPlan{}):
		return packPlan(raw)
	}
	packed := &codectypes.Any{}
	return packed, messageCodec().UnmarshalJSON(raw, packed)
}

func isKnown(typeURL string) bool {
	_, err := messageCodec().InterfaceRegistry().Resolve(typeURL)
	return err == nil
}

// draftOf reads every message: one that follows the plan could put another in its place.
func draftOf(msgs []*codectypes.Any) (*doctor.Draft, error) {
	draft := &doctor.Draft{}
	for i, packed := range msgs {
		if err := note(draft, packed); err != nil {
			return nil, fmt.Errorf("message %d: %w: fix it, or %s", i+1, err, draftAnother)
		}
	}
	if draft.Plan == nil {
		return nil, errors.New("it holds no MsgPlan: " + draftAnother)
	}
	return draft, nil
}

func note(draft *doctor.Draft, packed *codectypes.Any) error {
	msg, foreign, err := unpack(packed)
	if err != nil {
		return err
	}
	params, setsParams := msg.(*consensustypes.MsgUpdateParams)
	plan, plans := msg.(*types.MsgPlan)
	cancel, cancels := msg.(*types.MsgCancel)
	switch planned := draft.Plan != nil; {
	case planned && (plans || cancels):
		return errors.New("it cancels or replaces the plan that comes before it")
	case plans:
		named := plan.Plan
		named.Source = cmp.Or(foreign, named.Source)
		draft.Plan, draft.Authority, draft.Foreign = gather.PlanOf(named), plan.Authority, foreign.GetTypeUrl()
		draft.Msg, draft.Encoded = plan, packed.Value
		if draft.Changes = doctor.ChangesOf(named); draft.Changes != nil {
			draft.Plan.Source, draft.Plan.Words = overview.List, fmt.Sprint("changes to the list of plan ", draft.Changes.ListId)
		}
		if plan.Replaces != 0 {
			if draft.Cancels {
				return errors.New("it replaces a plan that an earlier message has cancelled")
			}
			draft.Cancels, draft.CancelsID = true, plan.Replaces
		}
		return validate(plan)
	case cancels:
		draft.Cancels, draft.CancelsID = true, cancel.PlanId
	case setsParams && !planned:
		draft.EvidenceWindow = params.Evidence.GetMaxAgeDuration()
		draft.Params = append(draft.Params, params)
	default:
		draft.Others = append(draft.Others, packed.TypeUrl)
	}
	return nil
}
