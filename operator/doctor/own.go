package doctor

import (
	"context"
	"errors"

	"cosmossdk.io/math"
	evidencetypes "cosmossdk.io/x/evidence/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/query"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	distributiontypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	minttypes "github.com/cosmos/cosmos-sdk/x/mint/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/x/changeover/types"
)

// Own is what matters when no provider stands behind the validators: they are a list's, or the chain's own staking's.
type Own struct {
	Stakers       overview.Set       // the bonded validators, with powers in proportion to their stake
	Operators     map[string]string  // the accounts that run them, by consensus address
	Commissions   map[string]float64 // their rates, likewise
	CommunityTax  float64
	Unstaked      bool // the chain has no x/staking
	Bonded        sdk.Coin
	Supply        math.Int
	Mints         bool
	Minted        math.Int          // in a year, if it mints
	KeyTypes      []string          // that consensus allows
	DoubleSigners map[string]bool   // by consensus address
	Resigned      map[string]bool   // likewise
	Modules       map[string]string // the names of module accounts, by address
	Changes       []string          // that the subject makes to the list in power
	Outdated      []string          // the names of the roster's listings whose keys have been rotated

	Anchor    gather.Anchor
	AnchorErr error
}

func (f *Facts) readOwn(ctx context.Context, network gather.Network) error {
	f.Own = &Own{Operators: map[string]string{}, Commissions: map[string]float64{}}
	f.Own.Anchor, f.Own.AnchorErr = network.Anchor(ctx)
	chain := network.Chain
	return errors.Join(f.readStake(ctx, chain), f.Own.readMint(ctx, chain), f.Own.readKeyRules(ctx, chain), f.Own.readModules(ctx, chain), f.readLists(ctx, chain))
}

// addressOf is a key's consensus address, as the chain writes it.
func (f *Facts) addressOf(key types.PublicKey) string {
	return f.addressed(types.MemberOf(key, 0).Address)
}

func (f *Facts) addressed(raw handoff.Address) string {
	signing := f.Signing().Validators
	if len(signing) == 0 {
		return ""
	}
	return gather.Readdress(signing[0].Address, raw[:])
}

func (f *Facts) readStake(ctx context.Context, chain *ibcclient.Chain) error {
	params, err := gather.Staking(ctx, chain)
	if f.Own.Unstaked = gather.NotServed(err); f.Own.Unstaked {
		return nil
	}
	if err != nil {
		return err
	}
	supply, err := banktypes.NewQueryClient(chain).SupplyOf(ctx, &banktypes.QuerySupplyOfRequest{Denom: params.BondDenom})
	if err != nil {
		return err
	}
	if !supply.Amount.IsValid() {
		return gather.Garbled("the supply")
	}
	distribution, err := distributiontypes.NewQueryClient(chain).Params(ctx, &distributiontypes.QueryParamsRequest{})
	if err != nil {
		return err
	}
	if tax := distribution.Params.CommunityTax; !tax.IsNil() {
		f.Own.CommunityTax, _ = tax.Float64()
	}
	stakers, err := gather.Stakers(ctx, chain)
	bonded := math.ZeroInt()
	for _, v := range stakers {
		bonded = bonded.Add(v.Bonded)
	}
	// Only shares matter here, and the chain does not say how many coins make one unit of power.
	const whole = 1e12
	var validators []overview.Validator
	for _, v := range stakers {
		if v.Bonded.IsPositive() {
			power := math.LegacyNewDecFromInt(v.Bonded).QuoInt(bonded).MulInt64(whole).TruncateInt64()
			validators = append(validators, overview.Validator{Name: v.Name, Address: f.addressOf(v.Key), Power: power})
			_, operator, _ := bech32.DecodeAndConvert(v.Operator) // the chain wrote it
			f.Own.Operators[f.addressOf(v.Key)] = gather.Readdress(f.Governance, operator)
			f.Own.Commissions[f.addressOf(v.Key)] = v.Commission
		}
	}
	f.Own.Stakers, f.Own.Bonded, f.Own.Supply = overview.NewSet(validators), sdk.Coin{Denom: params.BondDenom, Amount: bonded}, supply.Amount.Amount
	return err
}

func (o *Own) readMint(ctx context.Context, chain *ibcclient.Chain) error {
	answer, err := minttypes.NewQueryClient(chain).AnnualProvisions(ctx, &minttypes.QueryAnnualProvisionsRequest{})
	if errors.Is(err, sdkerrors.ErrUnknownRequest) { // the chain has no x/mint
		return nil
	}
	if err == nil && answer.AnnualProvisions.IsNil() {
		return gather.Garbled("what is minted")
	}
	if o.Mints = err == nil && answer.AnnualProvisions.IsPositive(); o.Mints {
		o.Minted = answer.AnnualProvisions.TruncateInt()
	}
	return err
}

func (o *Own) readKeyRules(ctx context.Context, chain *ibcclient.Chain) error {
	consensus, err := consensustypes.NewQueryClient(chain).Params(ctx, &consensustypes.QueryParamsRequest{})
	if err != nil {
		return err
	}
	o.KeyTypes, o.DoubleSigners = consensus.Params.GetValidator().GetPubKeyTypes(), map[string]bool{}
	records, err := ibcclient.AllPages(func(page *query.PageRequest) ([]*codectypes.Any, *query.PageResponse, error) {
		answer, err := evidencetypes.NewQueryClient(chain).AllEvidence(ctx, &evidencetypes.QueryAllEvidenceRequest{Pagination: page})
		return answer.GetEvidence(), answer.GetPagination(), err
	})
	for _, record := range records {
		var offence evidencetypes.Equivocation
		if record.TypeUrl == sdk.MsgTypeURL(&offence) && offence.Unmarshal(record.Value) == nil {
			o.DoubleSigners[offence.ConsensusAddress] = true
		}
	}
	if gather.NotServed(err) {
		return nil
	}
	return err
}

func (o *Own) readModules(ctx context.Context, chain *ibcclient.Chain) error {
	answer, err := authtypes.NewQueryClient(chain).ModuleAccounts(ctx, &authtypes.QueryModuleAccountsRequest{})
	o.Modules = map[string]string{}
	for _, packed := range answer.GetAccounts() {
		var account authtypes.ModuleAccount
		if account.Unmarshal(packed.Value) == nil && account.BaseAccount != nil {
			o.Modules[account.Address] = account.Name
		}
	}
	return err
}
