package keeper

import (
	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// LetSignersVote says that x/gov counts [Keeper.SignersVotes]. It is called while the application is built.
func (k *Keeper) LetSignersVote() { k.signersMayVote = true }

func (k *Keeper) checkVotes(plan types.Plan) error {
	if plan.SignersVotes != "" && !k.signersMayVote {
		return types.ErrInvalidPlan.Wrap("this chain's x/gov would not count signers_votes: leave them out, or first give it a wiring.Electorate in an upgrade")
	}
	return nil
}

// Votes are by the bytes of the account that casts them. Each is positive.
type Votes map[string]math.Int

// Total adds them up.
func (v Votes) Total() math.Int {
	total := math.ZeroInt()
	for _, votes := range v {
		total = total.Add(votes)
	}
	return total
}

// SignersVotes divides those of the plan in power among the active set, by voting power. The part of a
// validator that has no payee goes to nobody, so it neither adds to the others' nor counts against the quorum.
func (k *Keeper) SignersVotes(ctx sdk.Context) (Votes, error) {
	history, err := k.historySince(ctx, ctx.BlockHeight()+updateDelay)
	if err != nil {
		return nil, err
	}
	inPower, _ := history.InPowerAt(ctx.BlockHeight() + updateDelay)
	all := inPower.Plan.Votes()
	if all.IsZero() || !k.signersMayVote {
		return nil, nil
	}
	seats, terms, err := k.Seats(ctx)
	if err != nil {
		return nil, err
	}
	who, err := k.Identities(ctx, terms)
	var power int64
	for _, seat := range seats {
		power += seat.Power
	}
	votes := Votes{}
	for _, seat := range seats {
		payee, none := sdk.AccAddressFromBech32(who[seat.Address].Payee)
		part := all.MulRaw(seat.Power).QuoRaw(power)
		if none != nil || part.IsZero() {
			continue
		}
		if others, shared := votes[string(payee)]; shared {
			part = part.Add(others)
		}
		votes[string(payee)] = part
	}
	return votes, err
}

func (q queries) describeVotes(ctx sdk.Context, status *types.QueryStatusResponse) error {
	votes, err := q.SignersVotes(ctx)
	if status.SignersMayVote = q.signersMayVote; len(votes) > 0 {
		status.SignersVotes = votes.Total().String()
	}
	return err
}
