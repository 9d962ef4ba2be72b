package api

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

func TestTheModulesStatusIsWorkedOutOnceForAHeight(t *testing.T) {
	last := newPolls()
	isAsked := func(req abci.RequestQuery, code uint32) (asked bool) {
		res, err := last.answer(&req, func() (*abci.ResponseQuery, error) {
			asked = true
			return &abci.ResponseQuery{Code: code, Height: req.Height, Value: []byte{byte(req.Height)}}, nil
		})
		require.NoError(t, err)
		require.Equal(t, []byte{byte(req.Height)}, res.Value)
		return asked
	}
	at := func(height int64) abci.RequestQuery { return abci.RequestQuery{Path: moduleStatus, Height: height} }

	require.True(t, isAsked(at(5), 1))
	require.True(t, isAsked(at(5), 0), "a failure is not kept")
	require.False(t, isAsked(at(5), 0))
	require.True(t, isAsked(abci.RequestQuery{Path: "/changeover.v1.Query/History", Height: 5}, 0))
	require.True(t, isAsked(at(6), 0))
	require.True(t, isAsked(at(0), 0))
	require.True(t, isAsked(at(0), 0), "the latest state moves")
}

func TestRelayersShareOnlyTheAnswerToTheSameQuestion(t *testing.T) {
	kept, asked := newPolls(), 0
	questions := []abci.RequestQuery{
		{Path: channelService + "PacketCommitments", Data: []byte("one"), Height: 5},
		{Path: channelService + "PacketCommitments", Data: []byte("two"), Height: 5},
		{Path: channelService + "PacketCommitments", Data: []byte("one"), Height: 6},
		{Path: channelService + "UnreceivedPackets", Data: []byte("one"), Height: 5},
	}
	for _, req := range slices.Repeat(questions, 2) {
		res, err := kept.answer(&req, func() (*abci.ResponseQuery, error) {
			asked++
			return &abci.ResponseQuery{Height: req.Height, Value: []byte(req.String())}, nil
		})
		require.NoError(t, err)
		require.Equal(t, req.String(), string(res.Value))
	}
	require.Equal(t, len(questions), asked)
}
