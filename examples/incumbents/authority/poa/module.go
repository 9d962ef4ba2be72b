// Package poa is proof of authority, as a chain might have written it before it had heard of changeover. It imports nothing of that library.
//
// One account sets the validators. The module counts the blocks that each signs, and removes one that signs twice.
// Like most such modules, it fails the block on a validator that it has never had.
package poa

import (
	"context"
	"encoding/json"
	"fmt"

	autocliv1 "cosmossdk.io/api/cosmos/autocli/v1"
	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"
)

// ModuleName is that of its store too.
const ModuleName = "poa"

// Validator is one in the genesis file.
type Validator struct {
	Key   []byte `json:"key"`
	Power uint32 `json:"power"`
	Name  string `json:"name,omitempty"`
}

// Module is its own keeper. All its collections are by consensus address.
type Module struct {
	authority  string
	validators collections.Map[[]byte, abci.ValidatorUpdate] // also those who have lost their power
	changed    collections.KeySet[[]byte]                    // in this block
	signed     collections.Map[[]byte, int64]
	Names      collections.Map[[]byte, string] // from the genesis file
}

// New makes the module.
func New(cdc codec.BinaryCodec, store store.KVStoreService, authority string) Module {
	schema := collections.NewSchemaBuilder(store)
	return Module{
		authority:  authority,
		validators: collections.NewMap(schema, collections.NewPrefix(1), "validators", collections.BytesKey, codec.CollValue[abci.ValidatorUpdate](cdc)),
		changed:    collections.NewKeySet(schema, collections.NewPrefix(2), "changed", collections.BytesKey),
		signed:     collections.NewMap(schema, collections.NewPrefix(3), "signed", collections.BytesKey, collections.Int64Value),
		Names:      collections.NewMap(schema, collections.NewPrefix(4), "names", collections.BytesKey, collections.StringValue),
	}
}

// Validators are those who have power.
func (m Module) Validators(ctx sdk.Context) (seated []abci.ValidatorUpdate, _ error) {
	err := m.validators.Walk(ctx, nil, func(_ []byte, validator abci.ValidatorUpdate) (stop bool, _ error) {
		if validator.Power > 0 {
			seated = append(seated, validator)
		}
		return false, nil
	})
	return seated, err
}

// SetPower is the authority's message.
func (m Module) SetPower(ctx context.Context, msg *MsgSetPower) (*MsgSetPowerResponse, error) {
	if msg.Authority != m.authority {
		return nil, sdkerrors.ErrUnauthorized.Wrapf("only %s sets the validators", m.authority)
	}
	return &MsgSetPowerResponse{}, m.set(ctx, Validator{Key: msg.Key, Power: msg.Power})
}

func (m Module) set(ctx context.Context, v Validator) error {
	if len(v.Key) != ed25519.PubKeySize {
		return sdkerrors.ErrInvalidPubKey.Wrapf("it has %d bytes, and an ed25519 key has %d", len(v.Key), ed25519.PubKeySize)
	}
	address := ed25519.PubKey(v.Key).Address()
	if was, _ := m.validators.Get(ctx, address); was.Power == int64(v.Power) { // a newcomer has none
		return nil
	}
	if err := m.changed.Set(ctx, address); err != nil {
		return err
	}
	return m.validators.Set(ctx, address, abci.Ed25519ValidatorUpdate(v.Key, int64(v.Power)))
}

// BeginBlock notes who voted, and punishes.
func (m Module) BeginBlock(goCtx context.Context) error {
	ctx := sdk.UnwrapSDKContext(goCtx)
	for _, vote := range ctx.VoteInfos() {
		if _, err := m.validators.Get(ctx, vote.Validator.Address); err != nil {
			return fmt.Errorf("a stranger has voted: %w", err)
		}
		if vote.BlockIdFlag != cmtproto.BlockIDFlagCommit {
			continue
		}
		count, _ := m.signed.Get(ctx, vote.Validator.Address) // none at first
		if err := m.signed.Set(ctx, vote.Validator.Address, count+1); err != nil {
			return err
		}
	}
	offences := ctx.CometInfo().GetEvidence()
	for i := range offences.Len() {
		offender, err := m.validators.Get(ctx, offences.Get(i).Validator().Address())
		if err != nil {
			return fmt.Errorf("a stranger has signed twice: %w", err)
		}
		if err := m.set(ctx, Validator{Key: offender.PubKey.GetEd25519()}); err != nil {
			return err
		}
	}
	return nil
}

// EndBlock tells CometBFT of the block's changes.
func (m Module) EndBlock(ctx context.Context) (updates []abci.ValidatorUpdate, _ error) {
	err := m.changed.Walk(ctx, nil, func(address []byte) (stop bool, _ error) {
		validator, err := m.validators.Get(ctx, address)
		updates = append(updates, validator)
		return false, err
	})
	if err != nil {
		return nil, err
	}
	return updates, m.changed.Clear(ctx, nil)
}

// InitGenesis takes a list of [Validator].
func (m Module) InitGenesis(ctx sdk.Context, _ codec.JSONCodec, raw json.RawMessage) []abci.ValidatorUpdate {
	var validators []Validator
	must(json.Unmarshal(raw, &validators))
	for _, v := range validators {
		must(m.set(ctx, v))
		must(m.Names.Set(ctx, ed25519.PubKey(v.Key).Address(), v.Name))
	}
	updates, err := m.EndBlock(ctx)
	must(err)
	return updates
}

// ExportGenesis leaves out the counts.
func (m Module) ExportGenesis(ctx sdk.Context, _ codec.JSONCodec) json.RawMessage {
	seated, err := m.Validators(ctx)
	must(err)
	validators := []Validator{}
	for _, v := range seated {
		name, _ := m.Names.Get(ctx, ed25519.PubKey(v.PubKey.GetEd25519()).Address()) // a later one has none
		validators = append(validators, Validator{v.PubKey.GetEd25519(), uint32(v.Power), name})
	}
	raw, err := json.Marshal(validators)
	must(err)
	return raw
}

func must(err error) {
	if err != nil {
		panic(err) // the SDK's interfaces for genesis cannot return it
	}
}

func (Module) IsAppModule()                                                {}
func (Module) IsOnePerModuleType()                                         {}
func (Module) Name() string                                                { return ModuleName }
func (Module) DefaultGenesis(codec.JSONCodec) json.RawMessage              { return []byte("[]") }
func (Module) RegisterLegacyAminoCodec(*codec.LegacyAmino)                 {}
func (Module) RegisterGRPCGatewayRoutes(client.Context, *runtime.ServeMux) {}
func (m Module) RegisterServices(cfg module.Configurator)                  { RegisterMsgServer(cfg.MsgServer(), m) }

func (Module) ValidateGenesis(_ codec.JSONCodec, _ client.TxEncodingConfig, raw json.RawMessage) error {
	return json.Unmarshal(raw, &[]Validator{})
}

func (Module) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	msgservice.RegisterMsgServiceDesc(registry, &_Msg_serviceDesc)
}

// AutoCLIOptions gives the daemon `tx poa set-power`.
func (Module) AutoCLIOptions() *autocliv1.ModuleOptions {
	return &autocliv1.ModuleOptions{Tx: &autocliv1.ServiceCommandDescriptor{Service: _Msg_serviceDesc.ServiceName}}
}
