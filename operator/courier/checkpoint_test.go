package courier

import (
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/knownbug"
)

func TestACheckpointLapsesWithItsChainsUnbondingPeriod(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "C28", "it trusts validators who may have unbonded") {
		return
	}
	const unbonding = time.Second
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.AtEndBlock(func(ctx sdk.Context) {
		params, err := p.B.App.StakingKeeper.GetParams(ctx)
		assert.NoError(t, err)
		params.UnbondingTime = unbonding
		assert.NoError(t, p.B.App.StakingKeeper.SetParams(ctx, params))
	})
	p.B.WaitBlocks(2)
	trust, err := agreedCheckpoint(t.Context(), p.B.Chain)
	require.NoError(t, err)
	time.Sleep(2 * unbonding)
	h := payerOnB(t, p, []string{p.A.RPC}, []string{p.B.RPC})
	h.config.Trust = trust
	_, err = h.tipAfterCheckpoint(t.Context())
	require.Error(t, err, "it trusts validators who may have unbonded")
}
