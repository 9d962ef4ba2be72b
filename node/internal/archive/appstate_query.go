package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	channelv2 "github.com/cosmos/ibc-go/v10/modules/core/04-channel/v2/types"

	"example.org/changeover/internal/v2clients"
	"example.org/changeover/node/internal/proposers"
	"example.org/changeover/x/changeover/types"
)

// QueriedState is the [AppState] of a Cosmos SDK application, read through its ordinary queries.
type QueriedState func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)

const (
	channelService   = "/ibc.core.channel.v1.Query/"
	channelV2Service = "/ibc.core.channel.v2.Query/"
)

// errNotServed is told by its words too, since the SDK gives its code to a query that has failed as well. With --trace a stack comes first.
var errNotServed = errors.New("the application has no such query")

func (app QueriedState) query(ctx context.Context, path string, request proto.Marshaler, response proto.Unmarshaler) error {
	data, err := request.Marshal()
	if err != nil {
		return err
	}
	answer, err := app.ask(ctx, path, data)
	if err != nil {
		return err
	}
	return response.Unmarshal(answer)
}

func (app QueriedState) ask(ctx context.Context, path string, data []byte) ([]byte, error) {
	result, err := app(ctx, &abci.RequestQuery{Path: path, Data: data})
	if err != nil {
		return nil, err
	}
	if result.Codespace == sdkerrors.RootCodespace && result.Code == sdkerrors.ErrUnknownRequest.ABCICode() && strings.Contains(result.Log, "unknown query path") {
		return nil, fmt.Errorf("%s: %w", path, errNotServed)
	}
	if !result.IsOK() {
		return nil, fmt.Errorf("%s: %w", path, errorsmod.ABCIError(result.Codespace, result.Code, result.Log))
	}
	return result.Value, nil
}

// UnbondingPeriod implements [AppState].
func (app QueriedState) UnbondingPeriod(ctx context.Context) (time.Duration, error) {
	var response stakingtypes.QueryParamsResponse
	err := app.query(ctx, "/cosmos.staking.v1beta1.Query/Params", &stakingtypes.QueryParamsRequest{}, &response)
	if errors.Is(err, errNotServed) { // the chain has no staking
		var status types.QueryStatusResponse
		err = app.query(ctx, "/changeover.v1.Query/Status", &types.QueryStatusRequest{}, &status)
		return status.UnbondingTime, err
	}
	return response.Params.UnbondingTime, err
}

// Handoffs implements [AppState].
func (app QueriedState) Handoffs(ctx context.Context) ([]Handoff, error) {
	var response types.QueryHistoryResponse
	err := app.query(ctx, "/changeover.v1.Query/History", &types.QueryHistoryRequest{}, &response)
	var handoffs []Handoff
	for _, changeover := range response.Changeovers {
		if len(changeover.HandoffHash) > 0 {
			handoffs = append(handoffs, Handoff{Height: changeover.HandoffHeight, Hash: changeover.HandoffHash})
		}
	}
	return handoffs, err
}

// Priorities implements [AppState].
func (app QueriedState) Priorities(ctx context.Context, height int64) (*types.ProposerPriorities, error) {
	return proposers.Recorded(ctx, proposers.Query(app), height)
}

// Channels implements [AppState].
func (app QueriedState) Channels(ctx context.Context) ([]ChannelEnd, error) {
	var ends []ChannelEnd
	err := eachPage(func(page *query.PageRequest) (*query.PageResponse, error) {
		var response channeltypes.QueryChannelsResponse
		err := app.query(ctx, channelService+"Channels", &channeltypes.QueryChannelsRequest{Pagination: page}, &response)
		for _, channel := range response.Channels {
			ends = append(ends, ChannelEnd{Port: channel.PortId, ID: channel.ChannelId, Route: routeOf(channel.Counterparty, channel.ConnectionHops, channel.Ordering)})
		}
		return response.Pagination, err
	})
	if errors.Is(err, errNotServed) {
		return nil, nil // the chain has no IBC
	} else if err != nil {
		return nil, err
	}
	clients, err := app.v2Clients(ctx)
	return append(ends, clients...), err
}

func routeOf(other channeltypes.Counterparty, hops []string, order channeltypes.Order) Route {
	return Route{CounterpartyPort: other.PortId, CounterpartyChannel: other.ChannelId, Connection: hops[0], Ordered: order == channeltypes.ORDERED}
}

// RouteOf implements [AppState].
func (app QueriedState) RouteOf(ctx context.Context, id PacketID) (_ Route, err error) {
	if id.Acknowledged {
		request := channeltypes.QueryPacketAcknowledgementRequest{PortId: id.Port, ChannelId: id.Channel, Sequence: id.Sequence}
		err = app.query(ctx, channelService+"PacketAcknowledgement", &request, &channeltypes.QueryPacketAcknowledgementResponse{})
	} else {
		request := channeltypes.QueryPacketCommitmentRequest{PortId: id.Port, ChannelId: id.Channel, Sequence: id.Sequence}
		err = app.query(ctx, channelService+"PacketCommitment", &request, &channeltypes.QueryPacketCommitmentResponse{})
	}
	if err != nil {
		return Route{}, err
	}
	var found channeltypes.QueryChannelResponse
	if err := app.query(ctx, channelService+"Channel", &channeltypes.QueryChannelRequest{PortId: id.Port, ChannelId: id.Channel}, &found); err != nil {
		return Route{}, err
	}
	return routeOf(found.Channel.Counterparty, found.Channel.ConnectionHops, found.Channel.Ordering), nil
}

func (app QueriedState) v2Clients(ctx context.Context) (ends []ChannelEnd, _ error) {
	path, prefix := v2clients.Query()
	answer, err := app.ask(ctx, path, prefix)
	if err != nil {
		return nil, err
	}
	ids, err := v2clients.Parse(answer)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		var response clientv2.QueryCounterpartyInfoResponse
		err := app.query(ctx, "/ibc.core.client.v2.Query/CounterpartyInfo", &clientv2.QueryCounterpartyInfoRequest{ClientId: id}, &response)
		if errors.Is(err, sdkerrors.ErrKeyNotFound) { // a genesis file gave it a sequence, or it is of the block in progress
			continue
		} else if err != nil {
			return nil, err
		}
		ends = append(ends, ChannelEnd{ID: id, Route: Route{CounterpartyChannel: response.CounterpartyInfo.GetClientId()}})
	}
	return ends, nil
}

// Commitments implements [AppState].
func (app QueriedState) Commitments(ctx context.Context, like PacketID, visit func(map[PacketID][]byte) error) error {
	list := app.classicCommitments
	if like.isV2() {
		list = app.v2Commitments
	}
	return eachPage(func(page *query.PageRequest) (*query.PageResponse, error) {
		commitments := make(map[PacketID][]byte)
		next, err := list(ctx, like, page, func(sequence uint64, commitment []byte) {
			commitments[PacketID{like.Acknowledged, like.Port, like.Channel, sequence}] = commitment
		})
		if err != nil {
			return nil, err
		}
		return next, visit(commitments)
	})
}

func (app QueriedState) classicCommitments(ctx context.Context, like PacketID, page *query.PageRequest, found func(uint64, []byte)) (next *query.PageResponse, err error) {
	var states []*channeltypes.PacketState
	if like.Acknowledged {
		var response channeltypes.QueryPacketAcknowledgementsResponse
		request := channeltypes.QueryPacketAcknowledgementsRequest{PortId: like.Port, ChannelId: like.Channel, Pagination: page}
		err = app.query(ctx, channelService+"PacketAcknowledgements", &request, &response)
		states, next = response.Acknowledgements, response.Pagination
	} else {
		var response channeltypes.QueryPacketCommitmentsResponse
		request := channeltypes.QueryPacketCommitmentsRequest{PortId: like.Port, ChannelId: like.Channel, Pagination: page}
		err = app.query(ctx, channelService+"PacketCommitments", &request, &response)
		states, next = response.Commitments, response.Pagination
	}
	for _, state := range states {
		found(state.Sequence, state.Data)
	}
	return next, err
}

func (app QueriedState) v2Commitments(ctx context.Context, like PacketID, page *query.PageRequest, found func(uint64, []byte)) (next *query.PageResponse, err error) {
	var states []*channelv2.PacketState
	if like.Acknowledged {
		var response channelv2.QueryPacketAcknowledgementsResponse
		request := channelv2.QueryPacketAcknowledgementsRequest{ClientId: like.Channel, Pagination: page}
		err = app.query(ctx, channelV2Service+"PacketAcknowledgements", &request, &response)
		states, next = response.Acknowledgements, response.Pagination
	} else {
		var response channelv2.QueryPacketCommitmentsResponse
		request := channelv2.QueryPacketCommitmentsRequest{ClientId: like.Channel, Pagination: page}
		err = app.query(ctx, channelV2Service+"PacketCommitments", &request, &response)
		states, next = response.Commitments, response.Pagination
	}
	for _, state := range states {
		found(state.Sequence, state.Data)
	}
	return next, err
}

func eachPage(fetch func(*query.PageRequest) (*query.PageResponse, error)) error {
	for page := (query.PageRequest{Limit: PageSize}); ; {
		next, err := fetch(&page)
		if page.Key = next.GetNextKey(); err != nil || len(page.Key) == 0 {
			return err
		}
	}
}
