// Package querytime gives a query at a past height the time, hashes and proposer of that height's block.
//
// BaseApp gives it the newest block's, and mends only the time, and only on the SDK's own multistore. On any other a query sees the latest time, and so may say that
// a light client had expired, or that coins had vested, at a height where they had not.
// Even on its own, a query at the height of a restored snapshot sees no time at all.
package querytime

import (
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/compat/cosmos"
)

// Times returns the time of a query's block, or zero if it is not known.
type Times func(query sdk.Context) time.Time

// Install covers the queries of every service that the router has. It comes before any is served. known leaves out what it does not know of a header.
// Nothing tells whether a query reads the time, so each is refused if that is not known.
func Install(router *baseapp.GRPCQueryRouter, known func(query sdk.Context) *cmttypes.Header) error {
	return cosmos.HookQueries(router, func(_ string, query sdk.Context, answer func(sdk.Context) error) error {
		then := known(query)
		if then.Time.IsZero() {
			return status.Errorf(codes.FailedPrecondition, "this node does not have the time of height %d, on which an answer may depend", query.BlockHeight())
		}
		header := query.BlockHeader() // which has no other fields, besides the chain's id and the height
		header.Time, header.AppHash, header.NextValidatorsHash, header.ProposerAddress = then.Time, then.AppHash, then.NextValidatorsHash, then.ProposerAddress
		return answer(query.WithBlockHeader(header))
	})
}

// FromState returns a [Times] that reads x/staking's record of recent headers, in which each state has its own block's.
// It must be called before [Install].
func FromState(router *baseapp.GRPCQueryRouter) Times {
	ask := router.Route("/cosmos.staking.v1beta1.Query/HistoricalInfo")
	return func(query sdk.Context) time.Time {
		request, err := (&stakingtypes.QueryHistoricalInfoRequest{Height: query.BlockHeight()}).Marshal()
		if ask == nil || err != nil {
			return time.Time{}
		}
		var told stakingtypes.QueryHistoricalInfoResponse
		res, err := ask(query.WithGasMeter(storetypes.NewInfiniteGasMeter()), &abci.RequestQuery{Data: request})
		if err != nil || told.Unmarshal(res.Value) != nil || told.Hist == nil {
			return time.Time{}
		}
		return told.Hist.Header.Time
	}
}
