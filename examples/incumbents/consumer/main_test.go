package main

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"incumbents/consumertest"
	"incumbents/daemon"

	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/types"
)

var options = []changeovertest.Option{
	changeovertest.Incumbent(consumertest.Seat), changeovertest.UncheckedExtensions(),
	changeovertest.Setting(daemon.Authority, sdk.MustBech32ifyAddressBytes("consumer", []byte("the chain's own key."))),
}

func TestChangeover(t *testing.T) { changeovertest.Run(t, daemon.Open(open).NewApp, options...) }

func TestThereIsNoWayBackToTheConsumer(t *testing.T) {
	back := changeovertest.Source(func(sdk.Context, []abci.ValidatorUpdate) (types.Terms, error) {
		return &types.ModuleTerms{Module: "ccvconsumer"}, nil
	})
	require.ErrorContains(t, changeovertest.Check(t.TempDir(), daemon.Open(open).NewApp, append(options, back)...), "the chain has left x/ccvconsumer for good")
}
