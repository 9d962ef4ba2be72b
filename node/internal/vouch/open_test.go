package vouch

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/node/internal/tip"
)

type executesTo struct {
	abci.BaseApplication
	results *abci.ResponseFinalizeBlock
}

func (e executesTo) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return e.results, nil
}

func TestValidatorsVouchForAllOfTheResultsThatANodeServes(t *testing.T) {
	signed := func(t *testing.T, results *abci.ResponseFinalizeBlock) string {
		w := New("chain", tip.New(1), "", nil)
		_, err := w.Observe(executesTo{results: results}).FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 2})
		require.NoError(t, err)
		return string(w.executed.Load().text("chain"))
	}
	for name, wrong := range map[string]*abci.ResponseFinalizeBlock{
		"events":     {Events: []abci.Event{{Type: "transfer"}}},
		"validators": {ValidatorUpdates: []abci.ValidatorUpdate{{Power: 1}}},
		"parameters": {ConsensusParamUpdates: &cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxGas: 1}}},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, "J32", "their signatures fit other results too") {
				return
			}
			require.NotEqual(t, signed(t, &abci.ResponseFinalizeBlock{}), signed(t, wrong), "their signatures fit other results too")
		})
	}
}
