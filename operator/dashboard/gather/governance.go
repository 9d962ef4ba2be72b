package gather

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/types/query"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// recentProposals is how far back the last that was decided is sought.
const recentProposals = 10

// ReadGovernance says who can pass a proposal. It gives nil for a chain that lacks x/gov or x/staking.
func ReadGovernance(ctx context.Context, chain *ibcclient.Chain) (*overview.Governance, error) {
	status, err := types.NewQueryClient(chain).Status(ctx, &types.QueryStatusRequest{})
	if err != nil {
		return nil, err
	}
	g := &overview.Governance{SignersMayVote: status.SignersMayVote}
	if g.SignersVotes, err = sum("the signers' votes", status.SignersVotes); err == nil {
		err = readStake(ctx, chain, g)
	}
	if err == nil {
		err = readTurnout(ctx, chain, g)
	}
	switch {
	case NotServed(err):
		return nil, nil
	case err != nil:
		return nil, err
	}
	g.Warnings = append([]string{}, g.Risks()...)
	return g, nil
}

func readStake(ctx context.Context, chain *ibcclient.Chain, g *overview.Governance) error {
	params, err := Staking(ctx, chain)
	if err != nil {
		return err
	}
	pool, err := stakingtypes.NewQueryClient(chain).Pool(ctx, &stakingtypes.QueryPoolRequest{})
	if err != nil {
		return err
	}
	supply, err := banktypes.NewQueryClient(chain).SupplyOf(ctx, &banktypes.QuerySupplyOfRequest{Denom: params.BondDenom})
	if err != nil {
		return err
	}
	g.Denom, g.Supply, g.Bonded, g.NotBonded = overview.Plain(params.BondDenom), supply.Amount.Amount, pool.Pool.BondedTokens, pool.Pool.NotBondedTokens
	if slices.ContainsFunc([]math.Int{g.Supply, g.Bonded, g.NotBonded}, impossible) {
		return Garbled("the stake")
	}
	return nil
}

func readTurnout(ctx context.Context, chain *ibcclient.Chain, g *overview.Governance) error {
	client := gov.NewQueryClient(chain)
	params, err := client.Params(ctx, &gov.QueryParamsRequest{})
	if err != nil {
		return err
	}
	if g.Quorum, err = strconv.ParseFloat(params.GetParams().GetQuorum(), 64); err != nil || !(g.Quorum >= 0 && g.Quorum <= 1) {
		return Garbled("the quorum")
	}
	recent, err := client.Proposals(ctx, &gov.QueryProposalsRequest{Pagination: &query.PageRequest{Limit: recentProposals, Reverse: true}})
	g.LastCast = math.ZeroInt()
	for _, proposal := range recent.GetProposals() {
		if status, tally := proposal.GetStatus(), proposal.GetFinalTallyResult(); status == gov.StatusPassed || status == gov.StatusRejected || status == gov.StatusFailed {
			g.LastProposal = proposal.Id
			g.LastCast, err = sum("a tally", tally.GetYesCount(), tally.GetNoCount(), tally.GetAbstainCount(), tally.GetNoWithVetoCount())
			break
		}
	}
	return err
}

// impossible leaves room for sums, on which the SDK would panic past 256 bits.
func impossible(amount math.Int) bool {
	return amount.IsNil() || amount.IsNegative() || amount.BigInt().BitLen() > math.MaxBitLen-8
}

func sum(what string, amounts ...string) (math.Int, error) {
	total := math.ZeroInt()
	for _, text := range amounts {
		amount, isNumber := math.NewIntFromString(cmp.Or(text, "0"))
		if !isNumber || impossible(amount) {
			return total, Garbled(what)
		}
		total = total.Add(amount)
	}
	return total, nil
}
