package courier

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
)

func TestACheckpointLapsesWithItsChainsUnbondingPeriod(t *testing.T) {
	t.Parallel()
	const unbonding = time.Second
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.AtEndBlock(func(ctx sdk.Context) {
		params, err := p.B.App.StakingKeeper.GetParams(ctx)
		assert.NoError(t, err)
		params.UnbondingTime = unbonding
		assert.NoError(t, p.B.App.StakingKeeper.SetParams(ctx, params))
	})
	p.B.KeepAllStates()
	p.B.WaitBlocks(2)
	trust, err := agreedCheckpoint(t.Context(), p.B.Chain)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "spending.json")
	restart := func(rpc string) *host {
		h := payerOnB(t, p, []string{p.A.RPC}, []string{rpc})
		h.config.Trust = trust
		h.checkpoints.keepIn(openPurse(path).book, p.B.ID(), trust)
		return h
	}
	require.NoError(t, restart(p.B.RPC).moveCheckpoint(t.Context()))
	time.Sleep(2 * unbonding)
	h := payerOnB(t, p, []string{p.A.RPC}, []string{p.B.RPC})
	h.config.Trust = trust
	_, err = h.tipAfterCheckpoint(t.Context())
	require.ErrorContains(t, err, "may have unbonded")

	_, err = restart(inFrontOf(t, p.B.RPC, withholdsProofs)).tipAfterCheckpoint(t.Context())
	require.ErrorContains(t, err, "may have unbonded", "the period was forgotten")
}

func withholdsProofs(q *question) any {
	if q.Params["prove"] == true {
		return "pruned"
	}
	return nil
}

func TestALapsedCheckpointIsARiskUntilAllEndpointsAgreeOnAnother(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	for spare, want := range map[string]Cause{ibcclienttest.Start(t, p.B.ID()).RPC: NoTrust, p.B.RPC: ""} {
		h := payerOnB(t, p, []string{p.A.RPC}, []string{p.B.RPC, spare})
		h.config.Trust = Checkpoint("2:" + strings.Repeat("AB", 32))
		require.Equal(t, want, riskOf(h.moveCheckpoint(t.Context())).Cause)
		_, err := h.tipAfterCheckpoint(t.Context())
		require.Equal(t, want == "", err == nil, "%v", err)
	}
	down := inFrontOf(t, p.B.RPC, func(*question) any { return "down" })
	require.Equal(t, Unreachable, riskOf(payerOnB(t, p, []string{p.A.RPC}, []string{down, down}).moveCheckpoint(t.Context())).Cause)
}

func TestALiarCannotHideFundsThatNoEndpointProves(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "C28", "they differ, and none is proven") {
		return
	}
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, p.B, 100_000_000)
	honest := inFrontOf(t, p.B.RPC, withholdsProofs)
	require.NoError(t, payerOnB(t, p, []string{p.A.RPC}, []string{honest, inFrontOf(t, strings.TrimPrefix(honest, "http://"), saysBalance(t, 0))}).checkFunds(t.Context()))
}
