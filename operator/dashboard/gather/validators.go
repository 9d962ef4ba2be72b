package gather

import (
	"context"
	"time"

	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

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
	g.retired = nil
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

// readNames looks for validators' names in the chain's staking module, in its plans' lists, and on the provider.
func (g *Gatherer) readNames(ctx context.Context, status *types.QueryStatusResponse) {
	if g.names.Cover(status.Active, status.Next, g.retired) || time.Since(g.namedAt) < renameEvery && g.namedFor == len(status.Next) {
		return
	}
	g.namedAt, g.namedFor, g.unnamed = time.Now(), len(status.Next), nil
	name := func(key types.PublicKey, moniker string) {
		if parsed, err := key.Parse(); err == nil && moniker != "" {
			g.names[addressLike(status, parsed.Address())] = overview.Plain(moniker)
		}
	}
	stakers, err := Stakers(ctx, g.Chain)
	if err != nil {
		g.unnamed = append(g.unnamed, "validators' names: "+Brief(err))
	}
	for _, v := range stakers {
		name(v.Key, v.Name)
	}
	// These come later, since anyone can register another's key with staking, under any name.
	for _, v := range g.lists {
		name(v.PubKey, v.Name)
	}
	if err := g.eachProviderValidator(ctx, name); err != nil {
		g.unnamed = append(g.unnamed, "the provider's validators' names: "+Brief(err))
	}
}

// A Staker is a validator of the chain's own staking module.
type Staker struct {
	Name     string
	Operator string
	Key      types.PublicKey
	Bonded   math.Int // zero unless it is in staking's set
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
		if v.UnpackInterfaces(codec.NewProtoCodec(registry)) != nil {
			continue
		}
		if key, err := v.CmtConsPublicKey(); err == nil {
			stakers = append(stakers, Staker{Name: overview.Plain(v.GetMoniker()), Operator: v.OperatorAddress, Key: types.KeyFromComet(key), Bonded: v.BondedTokens()})
		}
	}
	return stakers, err
}

func (g *Gatherer) eachProviderValidator(ctx context.Context, visit func(types.PublicKey, string)) error {
	if g.Provider == nil || g.consumer == "" {
		return nil
	}
	response, err := icsprovider.NewQueryClient(g.Provider).QueryConsumerValidators(ctx, &icsprovider.QueryConsumerValidatorsRequest{ConsumerId: g.consumer})
	for _, v := range response.GetValidators() {
		if v.ConsumerKey != nil {
			visit(types.KeyFromComet(*v.ConsumerKey), v.Description.Moniker)
		}
	}
	return err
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
