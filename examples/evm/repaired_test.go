//go:build slow

package main

import (
	"errors"
	"fmt"
	"os"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
)

func TestARepairedNodeGivesAFormerBlocksOwnGasLimitOrAnError(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	status, err := gateway.Status(t.Context())
	require.NoError(t, err)
	last := status.SyncInfo.LatestBlockHeight + 3
	gateway.awaitHeight(last)
	await(t, "an anchor", func() bool {
		_, err := os.Stat(gateway.path("config/trust_anchor.json"))
		return err == nil
	})
	gateway.kill()
	whole, spoilt := uint64(last-3), uint64(last-2)
	db, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "state", Config: gateway.config})
	require.NoError(t, err)
	require.NoError(t, errors.Join(db.DeleteSync(fmt.Append(nil, "consensusParamsKey:", spoilt)), db.Close()))
	require.NoError(t, os.RemoveAll(gateway.path("data/application.db")))
	validator.awaitHeight(last + 23) // each snapshot that it keeps is later by then
	gateway.config.StateSync.RPCServers = []string{validator.url(), validator.url()}
	gateway.start("start")
	gateway.awaitHeight(last + 26)

	number := hexutil.EncodeUint64(whole)
	require.Equal(t, answerOf(validator, "eth_getBlockByNumber", number, false), answerOf(gateway, "eth_getBlockByNumber", number, false))
	executed := max(last+26, gateway.height()+1) // after whichever snapshot it has fetched
	recent := hexutil.EncodeUint64(uint64(executed))
	gateway.awaitHeight(executed + 2)
	require.Contains(t, fmt.Sprint(answerOf(gateway, "eth_feeHistory", 1, recent, []int{50})), recent)
	number = hexutil.EncodeUint64(spoilt)
	for method, args := range map[string][]any{"eth_getBlockByNumber": {number, false}, "eth_getHeaderByNumber": {number}, "eth_feeHistory": {1, number, nil}} {
		var answer map[string]any
		require.Error(t, ethereumAt(gateway).Client().Call(&answer, method, args...), "%s gave %v", method, answer)
	}
}
