package list

import (
	"cosmossdk.io/math"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// HandleLastCommit pays those who voted in the last commit their share, and the stakers
// the rest. Going unpaid is all that absence costs: only governance edits a list. So nobody needs excusing.
func (s source) HandleLastCommit(ctx sdk.Context, _ types.LastCommit) error {
	if pay := s.terms.Pay; pay.Numerator > 0 {
		fees := s.Bank.GetAllBalances(ctx, authtypes.NewModuleAddress(authtypes.FeeCollectorName))
		voters, total := lastVoters(ctx)
		s.share(ctx, portion(fees, pay.Numerator, pay.Denominator), voters, total,
			func(ctx sdk.Context, payee sdk.AccAddress, amount sdk.Coins) error {
				return s.Bank.SendCoinsFromModuleToAccount(ctx, authtypes.FeeCollectorName, payee, amount)
			})
	}
	return s.OwnStaking.PayStakers(ctx)
}

func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error) {
	paid := s.share(ctx, amount, signers, signers.Total(),
		func(ctx sdk.Context, payee sdk.AccAddress, amount sdk.Coins) error {
			return s.OwnStaking.Distribution.DistributeFromFeePool(ctx, amount, payee)
		})
	return sdk.NewDecCoinsFromCoins(paid...), nil
}

// share pays each earner's payee by power. One who cannot be paid goes without,
// and holds up neither the others nor the block.
func (s source) share(
	ctx sdk.Context, amount sdk.Coins, earners handoff.Set, total int64, send func(sdk.Context, sdk.AccAddress, sdk.Coins) error,
) (paid sdk.Coins) {
	for _, listed := range s.terms.Validators {
		earner, earned := earners.Find(listed.Member().Address)
		if !earned || listed.Payee == "" {
			continue
		}
		due := portion(amount, earner.Power, total)
		if due.IsZero() {
			continue
		}
		trial, keep := ctx.CacheContext()
		if err := send(trial, sdk.MustAccAddressFromBech32(listed.Payee), due); err != nil {
			ctx.Logger().Error("a listed validator could not be paid", "payee", listed.Payee, "err", err)
			continue
		}
		keep()
		paid = paid.Add(due...)
	}
	return paid
}

// lastVoters gives the total of the absent too, so that nobody gains by leaving another's vote out.
func lastVoters(ctx sdk.Context) (_ handoff.Set, total int64) {
	var voters []handoff.Member
	for _, vote := range ctx.VoteInfos() {
		total += vote.Validator.Power
		if vote.BlockIdFlag != cmtproto.BlockIDFlagAbsent {
			voters = append(voters, handoff.Member{Address: types.AddressOf(vote.Validator.Address), Power: vote.Validator.Power})
		}
	}
	return handoff.NewSet(voters...), total
}

func portion(amount sdk.Coins, numerator, denominator int64) sdk.Coins {
	share := math.LegacyNewDec(numerator).QuoInt64(denominator)
	part, _ := sdk.NewDecCoinsFromCoins(amount...).MulDecTruncate(share).TruncateDecimal()
	return part
}
