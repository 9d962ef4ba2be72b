package courier

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/testutil"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// The store's name and the key are those of Interchain Security v7. The state has no staking store.
func TestAConsumersUnbondingPeriodCountsOnlyIfItIsProven(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	params := func(period time.Duration) []byte {
		encoded, err := (&ccv.ConsumerParams{UnbondingPeriod: period, CcvTimeoutPeriod: 28 * day}).Marshal()
		require.NoError(t, err)
		return encoded
	}
	key := storetypes.NewKVStoreKey("ccvconsumer")
	state := testutil.DefaultContextWithDB(t, key, storetypes.NewTransientStoreKey("transient")).CMS
	state.GetKVStore(key).Set([]byte{22}, params(3*day))
	block := &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: &cmttypes.Header{Height: 2, AppHash: state.Commit().Hash}}}

	for said, want := range map[time.Duration]time.Duration{3 * day: 3 * day, 13 * day: 0} {
		endpoint := inFrontOf(t, chain.RPC, func(q *question) any {
			if q.Params["prove"] != true {
				return nil
			}
			data, _ := hex.DecodeString(q.Params["data"].(string))
			res, err := state.(storetypes.Queryable).Query(&storetypes.RequestQuery{Path: strings.TrimPrefix(q.Params["path"].(string), "/store"), Data: data, Height: 1, Prove: true})
			if err != nil {
				return map[string]any{"response": &abci.ResponseQuery{Code: 1, Log: err.Error()}}
			}
			return map[string]any{"response": &abci.ResponseQuery{Key: data, Value: params(said), ProofOps: res.ProofOps, Height: 1}}
		})
		require.Equal(t, want, provenUnbonding(t.Context(), hostAt(t, chain, endpoint).chain, block))
	}
}
