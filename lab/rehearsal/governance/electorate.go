package governance

import (
	"context"
	"fmt"
	"time"

	"cosmossdk.io/collections"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
)

// An electorate is a chain and its holder, whose vote alone decides.
type electorate struct {
	layout.Chain
	client *ibcclient.Chain
	holder *ibcclient.Account
}

func (e electorate) authority() string {
	return e.Spell(authtypes.NewModuleAddress(govtypes.ModuleName))
}

func (e electorate) pass(ctx context.Context, title string, msgs ...sdk.Msg) error {
	id, err := e.nextProposal(ctx)
	if err != nil {
		return err
	}
	deposit := sdk.NewCoins(sdk.NewCoin(e.Denom, gov.DefaultMinDepositTokens))
	proposal, err := gov.NewMsgSubmitProposal(msgs, deposit, e.holder.Address(), "", title, title, false)
	if err != nil {
		return err
	}
	vote := &gov.MsgVote{ProposalId: id, Voter: e.holder.Address(), Option: gov.OptionYes}
	// A second try cannot propose twice: its vote would name a proposal that is closed.
	if err := waiting.Persist(ctx, func() error { _, err := e.holder.Submit(ctx, proposal, vote); return err }); err != nil {
		return fmt.Errorf("proposing %q: %w", title, err)
	}
	var decided *gov.Proposal
	err = waiting.Poll(ctx, 50*time.Millisecond, func() (bool, error) {
		answer, err := gov.NewQueryClient(e.client).Proposal(ctx, &gov.QueryProposalRequest{ProposalId: id})
		decided = answer.GetProposal()
		return err == nil && decided.GetStatus() != gov.StatusVotingPeriod, nil
	})
	if err == nil && decided.GetStatus() != gov.StatusPassed {
		err = fmt.Errorf("the proposal %q did not take effect: %s", title, decided.GetFailedReason())
	}
	return err
}

// nextProposal reads the module's counter, since a chain with a past may have dropped its latest proposals.
func (e electorate) nextProposal(ctx context.Context) (id uint64, err error) {
	err = waiting.Persist(ctx, func() error {
		answer, err := ibcclient.Call(ctx, e.client, func(ctx context.Context, node *rpchttp.HTTP) (*coretypes.ResultABCIQuery, error) {
			return node.ABCIQuery(ctx, "/store/"+govtypes.StoreKey+"/key", govtypes.ProposalIDKey.Bytes())
		})
		if err != nil {
			return err
		}
		if id, err = collections.Uint64Value.Decode(answer.Response.Value); err != nil {
			return fmt.Errorf("the next proposal's id: %w: %s", err, answer.Response.Log)
		}
		return nil
	})
	return id, err
}
