package archive

import (
	"context"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/x/changeover/types"
)

// QueriedState is the [AppState] of a Cosmos SDK application, read through its ordinary queries.
type QueriedState func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)

const channelService = "/ibc.core.channel.v1.Query/"

func (app QueriedState) query(ctx context.Context, path string, request proto.Marshaler, response proto.Unmarshaler) error {
	data, err := request.Marshal()
	if err != nil {
		return err
	}
	result, err := app(ctx, &abci.RequestQuery{Path: path, Data: data})
	if err != nil {
		return err
	}
	if !result.IsOK() {
		return fmt.Errorf("%s: %s", path, result.Log)
	}
	return response.Unmarshal(result.Value)
}

// UnbondingPeriod implements [AppState].
func (app QueriedState) UnbondingPeriod(ctx context.Context) (time.Duration, error) {
	var response stakingtypes.QueryParamsResponse
	err := app.query(ctx, "/cosmos.staking.v1beta1.Query/Params", &stakingtypes.QueryParamsRequest{}, &response)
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

// Channels implements [AppState].
func (app QueriedState) Channels(ctx context.Context) ([]ChannelEnd, error) {
	var ends []ChannelEnd
	err := eachPage(func(page *query.PageRequest) (*query.PageResponse, error) {
		var response channeltypes.QueryChannelsResponse
		err := app.query(ctx, channelService+"Channels", &channeltypes.QueryChannelsRequest{Pagination: page}, &response)
		for _, channel := range response.Channels {
			ends = append(ends, ChannelEnd{Port: channel.PortId, ID: channel.ChannelId, Route: Route{
				CounterpartyPort:    channel.Counterparty.PortId,
				CounterpartyChannel: channel.Counterparty.ChannelId,
				Connection:          channel.ConnectionHops[0],
				Ordered:             channel.Ordering == channeltypes.ORDERED,
			}})
		}
		return response.Pagination, err
	})
	return ends, err
}

// Commitments implements [AppState].
func (app QueriedState) Commitments(ctx context.Context, like PacketID, visit func(map[PacketID][]byte) error) error {
	list := app.sends
	if like.Acknowledged {
		list = app.acknowledgements
	}
	return eachPage(func(page *query.PageRequest) (*query.PageResponse, error) {
		states, next, err := list(ctx, like, page)
		if err != nil {
			return nil, err
		}
		commitments := make(map[PacketID][]byte, len(states))
		for _, state := range states {
			commitments[PacketID{like.Acknowledged, like.Port, like.Channel, state.Sequence}] = state.Data
		}
		return next, visit(commitments)
	})
}

func (app QueriedState) sends(ctx context.Context, like PacketID, page *query.PageRequest) ([]*channeltypes.PacketState, *query.PageResponse, error) {
	var response channeltypes.QueryPacketCommitmentsResponse
	request := channeltypes.QueryPacketCommitmentsRequest{PortId: like.Port, ChannelId: like.Channel, Pagination: page}
	err := app.query(ctx, channelService+"PacketCommitments", &request, &response)
	return response.Commitments, response.Pagination, err
}

func (app QueriedState) acknowledgements(ctx context.Context, like PacketID, page *query.PageRequest) ([]*channeltypes.PacketState, *query.PageResponse, error) {
	var response channeltypes.QueryPacketAcknowledgementsResponse
	request := channeltypes.QueryPacketAcknowledgementsRequest{PortId: like.Port, ChannelId: like.Channel, Pagination: page}
	err := app.query(ctx, channelService+"PacketAcknowledgements", &request, &response)
	return response.Acknowledgements, response.Pagination, err
}

func eachPage(fetch func(*query.PageRequest) (*query.PageResponse, error)) error {
	for page := (query.PageRequest{Limit: PageSize}); ; {
		next, err := fetch(&page)
		if page.Key = next.GetNextKey(); err != nil || len(page.Key) == 0 {
			return err
		}
	}
}
