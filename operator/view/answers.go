package view

import (
	"context"
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/x/changeover/types"
)

// An answerer takes a request in protobuf, and a height or zero. It may return [errPass].
type answerer func(ctx context.Context, v *View, request []byte, height int64) (reply []byte, answeredAt int64, _ error)

// answers are all that the view has, by gRPC method.
//
// x/staking's parameters, pool, historical infos and delegations are left as they are on purpose: relayers make light
// clients from those, and wallets work out balances, yields and a proposal's turnout.
var answers = map[string]answerer{
	"/cosmos.staking.v1beta1.Query/Validators":                       fromRoster((*roster).validators),
	"/cosmos.staking.v1beta1.Query/Validator":                        fromRoster((*roster).validator),
	"/cosmos.slashing.v1beta1.Query/Params":                          fromRoster((*roster).slashingParams),
	"/cosmos.slashing.v1beta1.Query/SigningInfos":                    fromRoster((*roster).signingInfos),
	"/cosmos.slashing.v1beta1.Query/SigningInfo":                     fromRoster((*roster).signingInfo),
	"/cosmos.distribution.v1beta1.Query/ValidatorCommission":         fromRoster((*roster).commission),
	"/cosmos.distribution.v1beta1.Query/ValidatorOutstandingRewards": fromRoster((*roster).outstandingRewards),
	"/cosmos.distribution.v1beta1.Query/ValidatorDistributionInfo":   fromRoster((*roster).distributionInfo),
	"/cosmos.distribution.v1beta1.Query/DelegatorWithdrawAddress":    fromRoster((*roster).withdrawAddress),
	"/cosmos.tx.v1beta1.Service/BroadcastTx": func(ctx context.Context, v *View, request []byte, _ int64) ([]byte, int64, error) {
		return nil, 0, v.screen(ctx, request) // the transaction's bytes are within it as they are
	},
}

func fromRoster[Request any, Pointer interface {
	*Request
	proto.Message
}](answer func(*roster, Pointer) (proto.Message, error)) answerer {
	return func(ctx context.Context, v *View, encoded []byte, height int64) ([]byte, int64, error) {
		request := Pointer(new(Request))
		if err := proto.Unmarshal(encoded, request); err != nil {
			return nil, height, status.Error(codes.InvalidArgument, err.Error())
		}
		if height < 0 {
			return nil, 0, status.Error(codes.InvalidArgument, "cannot query with height < 0; please provide a valid height")
		}
		r, err := v.rosterAt(ctx, height)
		if err != nil {
			return nil, 0, err
		}
		reply, err := answer(r, request)
		if err != nil {
			return nil, r.height, err
		}
		encoded, err = proto.Marshal(reply)
		return encoded, r.height, err
	}
}

// statusOf gives any failure of an answerer the code that the SDK would.
func statusOf(err error) *status.Status {
	if known, is := status.FromError(err); is {
		return known
	}
	refusal, refused := errors.AsType[*ibcclient.Refusal](err)
	switch {
	case !refused:
		return status.New(codes.Unavailable, err.Error())
	case errors.Is(err, sdkerrors.ErrInvalidRequest):
		return status.New(codes.InvalidArgument, refusal.Log)
	default:
		return status.New(codes.Unknown, refusal.Log)
	}
}

func (r *roster) validators(request *stakingtypes.QueryValidatorsRequest) (proto.Message, error) {
	wanted := stakingtypes.BondStatus(stakingtypes.BondStatus_value[request.Status])
	if request.Status != "" && wanted == stakingtypes.Unspecified {
		return nil, status.Errorf(codes.InvalidArgument, "invalid validator status %s", request.Status)
	}
	entries, next, err := page(r.listed, request.Pagination, func(e *entry) bool { return request.Status == "" || e.validator.Status == wanted })
	reply := &stakingtypes.QueryValidatorsResponse{Pagination: next}
	for _, e := range entries {
		reply.Validators = append(reply.Validators, e.validator)
	}
	return reply, err
}

func (r *roster) validator(request *stakingtypes.QueryValidatorRequest) (proto.Message, error) {
	if e := r.byOperator[string(addressBytes(request.ValidatorAddr))]; e != nil {
		return &stakingtypes.QueryValidatorResponse{Validator: e.validator}, nil
	}
	_, err := r.standIn(request.ValidatorAddr)
	return nil, err
}

// standIn leaves any other address to the node.
func (r *roster) standIn(address string) (*entry, error) {
	switch e := r.byOperator[string(addressBytes(address))]; {
	case !isStandIn(address):
		return nil, errPass
	case e == nil:
		return nil, status.Errorf(codes.NotFound, "validator %s not found", address)
	default:
		return e, nil
	}
}

func (r *roster) slashingParams(*slashingtypes.QueryParamsRequest) (proto.Message, error) {
	if !r.madeUp {
		return nil, errPass
	}
	return &slashingtypes.QueryParamsResponse{Params: r.params}, nil
}

func (r *roster) signingInfos(request *slashingtypes.QuerySigningInfosRequest) (proto.Message, error) {
	infos, next, err := page(r.infos, request.Pagination, func(slashingtypes.ValidatorSigningInfo) bool { return true })
	return &slashingtypes.QuerySigningInfosResponse{Info: infos, Pagination: next}, err
}

func (r *roster) signingInfo(request *slashingtypes.QuerySigningInfoRequest) (proto.Message, error) {
	switch info, found := r.infoOf[types.AddressOf(addressBytes(request.ConsAddress))]; {
	case found:
		return &slashingtypes.QuerySigningInfoResponse{ValSigningInfo: info}, nil
	case r.madeUp:
		return nil, status.Errorf(codes.NotFound, "SigningInfo not found for validator %s", request.ConsAddress)
	default:
		return nil, errPass
	}
}

// earned is a stand-in's commission: all that it has been paid or is owed.
func (e *entry) earned() sdk.DecCoins {
	return sdk.NewDecCoinsFromCoins(e.signer.Paid...).Add(sdk.NewDecCoinsFromCoins(e.signer.Owed...)...)
}

func (r *roster) commission(request *distrtypes.QueryValidatorCommissionRequest) (proto.Message, error) {
	e, err := r.standIn(request.ValidatorAddress)
	if err != nil {
		return nil, err
	}
	return &distrtypes.QueryValidatorCommissionResponse{Commission: distrtypes.ValidatorAccumulatedCommission{Commission: e.earned()}}, nil
}

func (r *roster) outstandingRewards(request *distrtypes.QueryValidatorOutstandingRewardsRequest) (proto.Message, error) {
	e, err := r.standIn(request.ValidatorAddress)
	if err != nil {
		return nil, err
	}
	owed := sdk.NewDecCoinsFromCoins(e.signer.Owed...)
	return &distrtypes.QueryValidatorOutstandingRewardsResponse{Rewards: distrtypes.ValidatorOutstandingRewards{Rewards: owed}}, nil
}

func (r *roster) distributionInfo(request *distrtypes.QueryValidatorDistributionInfoRequest) (proto.Message, error) {
	e, err := r.standIn(request.ValidatorAddress)
	if err != nil {
		return nil, err
	}
	// The SDK has the operator's account here. The payee is the only one that exists.
	return &distrtypes.QueryValidatorDistributionInfoResponse{OperatorAddress: e.signer.Payee, Commission: e.earned()}, nil
}

func (r *roster) withdrawAddress(request *distrtypes.QueryDelegatorWithdrawAddressRequest) (proto.Message, error) {
	e, err := r.standIn(request.DelegatorAddress)
	if err != nil {
		return nil, err
	}
	return &distrtypes.QueryDelegatorWithdrawAddressResponse{WithdrawAddress: e.signer.Payee}, nil
}
