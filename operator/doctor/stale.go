package doctor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// readOtherVotes finds what has overtaken the draft, and what still could.
func (f *Facts) readOtherVotes(ctx context.Context, chain *ibcclient.Chain) error {
	history, err := types.NewQueryClient(chain).History(ctx, &types.QueryHistoryRequest{})
	if err != nil {
		return err
	}
	f.Basis = history.Basis
	agrees := func(*codectypes.Any) bool { return false }
	if f.changes() != nil {
		if agrees, err = f.readChanges(ctx, chain); err != nil {
			return err
		}
	}
	isRival := func(msg *codectypes.Any) bool {
		return msg.GetTypeUrl() == sdk.MsgTypeURL(&types.MsgPlan{}) && !agrees(msg) || f.Draft.Cancels && msg.GetTypeUrl() == sdk.MsgTypeURL(&types.MsgCancel{})
	}
	isDraft := func(msg *codectypes.Any) bool { return bytes.Equal(msg.GetValue(), f.Draft.Encoded) }
	proposals, err := ibcclient.AllPages(func(page *query.PageRequest) ([]*gov.Proposal, *query.PageResponse, error) {
		answer, err := gov.NewQueryClient(chain).Proposals(ctx, &gov.QueryProposalsRequest{ProposalStatus: gov.StatusVotingPeriod, Pagination: page})
		return answer.GetProposals(), answer.GetPagination(), err
	})
	if err != nil && !gather.NotServed(err) { // the chain refuses a stale plan whether or not this is known
		f.Unread = append(f.Unread, "the proposals in the vote: "+gather.Brief(err))
	}
	for _, proposal := range proposals {
		if msgs := proposal.GetMessages(); slices.ContainsFunc(msgs, isRival) && !slices.ContainsFunc(msgs, isDraft) {
			f.Rivals = append(f.Rivals, proposal.Id)
		}
	}
	return nil
}

func stale(f *Facts, found *findings) {
	const redraft = "Draft it again with `changeover propose plan`."
	msg := f.Draft.Msg
	_, err := msg.EvidenceAgeAfter(f.EvidenceWindow, f.Unbonding)
	if f.Basis != nil {
		err = errors.Join(msg.Basis.CheckCurrent(*f.Basis), err)
	}
	switch err = errors.Join(err, f.Refusal); {
	case err != nil:
		found.add(Problem, "The chain would refuse it after its vote: %s.", gather.Brief(err)).mend(redraft)
	case msg.Basis == nil && f.Basis != nil && f.changes() == nil:
		found.add(Warning, "It names no basis, so it would override any plan that takes effect before it.").mend(redraft)
	}
	if len(f.Draft.Params) > 0 {
		found.add(Warning, "It sets all consensus parameters at once, and so would undo any change of them that passes before it.").mend(redraft)
	}
	var rivals []string
	for _, id := range f.Rivals {
		rivals = append(rivals, fmt.Sprint("proposal ", id))
	}
	if len(rivals) > 0 {
		found.add(Warning, "The vote is open on %s, which also plans or cancels. The two cannot both do what they say.", overview.Some(rivals, listed)).
			mend("Wait for that vote's outcome, and draft this one again.")
	}
}
