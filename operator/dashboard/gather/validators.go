package gather

import (
	"context"
	"slices"
	"strconv"
	"time"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// renameEvery spaces out the search for names that were not found.
const renameEvery = 15 * time.Second

// readRetired fetches the set that signed the latest L, which the module has forgotten.
func (g *Gatherer) readRetired(ctx context.Context, status *types.QueryStatusResponse) error {
	handoff := status.Changeover.HandoffHeight
	if !status.Changeover.Phase.Swapped() || g.retiredAt == handoff {
		return nil
	}
	if g.retired = nil; overview.IsRestart(status.Changeover) {
		return nil
	}
	block, err := g.Chain.WithFormerIDs().LightBlock(ctx, min(handoff, status.Height))
	if err != nil {
		return err
	}
	for _, v := range block.ValidatorSet.Validators {
		g.retired = append(g.retired, types.Member{Address: addressLike(status, v.Address), Power: v.VotingPower})
	}
	g.retiredAt = block.Height
	return nil
}

// readNames looks for validators' names in the chain's staking module, and with each plan's source.
func (g *Gatherer) readNames(ctx context.Context, status *types.QueryStatusResponse) {
	if g.names.Cover(status.Active, status.Next, status.Overlap, g.retired) || time.Since(g.namedAt) < renameEvery && g.namedFor == len(status.Next) {
		return
	}
	g.namedAt, g.namedFor, g.unnamed = time.Now(), len(status.Next), nil
	name := func(key types.PublicKey, moniker string) {
		if parsed, err := key.Parse(); err == nil && moniker != "" {
			g.names[addressLike(status, parsed.Address())] = overview.Plain(moniker)
		}
	}
	stakers, err := Stakers(ctx, g.Chain)
	if err != nil && !NotServed(err) {
		g.unnamed = append(g.unnamed, "validators' names: "+Brief(err))
	}
	for _, v := range stakers {
		name(v.Key, v.Name)
	}
	// These come later, since anyone can register another's key with staking, under any name.
	for i, plan := range g.plans {
		// A source need not remember a plan that is over.
		if err := sourceNamed(plan.Source).names(ctx, g.Network, plan, name); err != nil && (plan == g.inPower || i == len(g.plans)-1) {
			g.unnamed = append(g.unnamed, "the "+plan.Source+"'s validators' names: "+Brief(err))
		}
	}
	for _, m := range slices.Concat(status.Active, status.Next) { // as a source that the tools do not know has named them
		if g.names[m.Address] == "" && m.Name != "" {
			name(m.PubKey, m.Name)
		}
	}
	for _, v := range g.Known {
		name(v.PubKey, v.Name)
	}
}

// A Staker is a validator of the chain's own staking module.
type Staker struct {
	Name       string
	Operator   string
	Key        types.PublicKey
	Bonded     math.Int // zero unless it is in staking's set
	Commission float64
}

// Stakers lists them, bonded or not.
func Stakers(ctx context.Context, chain *ibcclient.Chain) (stakers []Staker, _ error) {
	all, err := ibcclient.AllPages(func(page *query.PageRequest) ([]stakingtypes.Validator, *query.PageResponse, error) {
		response, err := stakingtypes.NewQueryClient(chain).Validators(ctx, &stakingtypes.QueryValidatorsRequest{Pagination: page})
		return response.GetValidators(), response.GetPagination(), err
	})
	registry := codectypes.NewInterfaceRegistry()
	cryptocodec.RegisterInterfaces(registry)
	for _, v := range all {
		if v.Tokens.IsNil() || v.Tokens.IsNegative() {
			return nil, Garbled("a validator's stake")
		}
		if v.UnpackInterfaces(codec.NewProtoCodec(registry)) != nil {
			continue
		}
		if key, err := v.CmtConsPublicKey(); err == nil {
			rate, _ := strconv.ParseFloat(v.Commission.Rate.String(), 64) // a server may leave it out
			stakers = append(stakers, Staker{Name: overview.Plain(v.GetMoniker()), Operator: v.OperatorAddress, Key: types.KeyFromComet(key), Bonded: v.BondedTokens(), Commission: rate})
		}
	}
	return stakers, err
}

// addressLike writes a consensus address with the prefix that the chain gives its own.
func addressLike(status *types.QueryStatusResponse, raw []byte) string {
	if len(status.Active) == 0 {
		return ""
	}
	return Readdress(status.Active[0].Address, raw)
}

// Readdress writes an address in bech32, with the prefix of another.
func Readdress(like string, raw []byte) string {
	prefix, _, _ := bech32.DecodeAndConvert(like)
	address, _ := bech32.ConvertAndEncode(prefix, raw) // fails for no whole number of bytes
	return address
}
