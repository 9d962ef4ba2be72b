package vouch

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestValidatorsSignABlocksUpdatesIfItHasAny(t *testing.T) {
	before := *cmttypes.DefaultConsensusParams()
	signed := func(after cmttypes.ConsensusParams, powers ...int64) string {
		e := execution{height: 2, appHash: []byte{10}, resultsHash: func() []byte { return []byte{11} }, params: new(after.ToProto())}
		for _, power := range powers {
			e.validators = append(e.validators, abci.ValidatorUpdate{Power: power})
		}
		return string(e.text("chain", before))
	}
	require.Equal(t, "changeover outcome\nchain chain\nblock 2\napp hash 0A\nresults 0B\n", signed(before), "as 0.2.0 signs it")
	require.NotEqual(t, signed(before), signed(before, 1))
	require.NotEqual(t, signed(before, 1), signed(before, 2))
	require.Equal(t, signed(before, 1, 2), signed(before, 2, 1))
	after := before
	after.Evidence.MaxBytes++
	require.NotEqual(t, signed(before), signed(after))
}
