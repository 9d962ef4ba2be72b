package gather

import (
	"context"
	"time"

	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"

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
	block, err := g.Chain.LightBlock(ctx, min(handoff, status.Height))
	if err != nil {
		return err
	}
	for _, v := range block.ValidatorSet.Validators {
		g.retired = append(g.retired, types.Member{Address: addressLike(status, v.Address), Power: v.VotingPower})
	}
	g.retiredAt = block.Height
	return nil
}

// readNames looks for validators' names in the chain's staking module, and on the provider.
func (g *Gatherer) readNames(ctx context.Context, status *types.QueryStatusResponse) {
	if g.names.Cover(status.Active, status.Next, g.retired) || time.Since(g.namedAt) < renameEvery && g.namedFor == len(status.Next) {
		return
	}
	g.namedAt, g.namedFor, g.unnamed = time.Now(), len(status.Next), nil
	name := func(key cmtcrypto.PublicKey, moniker string) {
		if parsed, err := cryptoenc.PubKeyFromProto(key); err == nil {
			g.names[addressLike(status, parsed.Address())] = overview.Plain(moniker)
		}
	}
	if err := g.eachOwnValidator(ctx, name); err != nil {
		g.unnamed = append(g.unnamed, "validators' names: "+Brief(err))
	}
	if err := g.eachProviderValidator(ctx, name); err != nil {
		g.unnamed = append(g.unnamed, "the provider's validators' names: "+Brief(err))
	}
}

func (g *Gatherer) eachOwnValidator(ctx context.Context, visit func(cmtcrypto.PublicKey, string)) error {
	const most = 5000
	response, err := stakingtypes.NewQueryClient(g.Chain).Validators(ctx, &stakingtypes.QueryValidatorsRequest{Pagination: &query.PageRequest{Limit: most}})
	if err != nil {
		return err
	}
	registry := codectypes.NewInterfaceRegistry()
	cryptocodec.RegisterInterfaces(registry)
	for _, v := range response.Validators {
		if v.UnpackInterfaces(codec.NewProtoCodec(registry)) != nil {
			continue
		}
		if key, err := v.CmtConsPublicKey(); err == nil {
			visit(key, v.GetMoniker())
		}
	}
	return nil
}

func (g *Gatherer) eachProviderValidator(ctx context.Context, visit func(cmtcrypto.PublicKey, string)) error {
	if g.Provider == nil || g.consumer == "" {
		return nil
	}
	response, err := icsprovider.NewQueryClient(g.Provider).QueryConsumerValidators(ctx, &icsprovider.QueryConsumerValidatorsRequest{ConsumerId: g.consumer})
	for _, v := range response.GetValidators() {
		if v.ConsumerKey != nil {
			visit(*v.ConsumerKey, v.Description.Moniker)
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
