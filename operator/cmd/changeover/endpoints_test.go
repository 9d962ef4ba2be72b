package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/cmdline"
)

func TestAnEndpointWithNoIndexIsAFindingAndARisk(t *testing.T) {
	p := &ibcclienttest.Pair{A: ibcclienttest.Start(t, "alder-1"), B: ibcclienttest.StartUnindexed(t, "birch-2")}
	path := courierFile(t, p, 0, "clients=['07-tendermint-0']")
	_, report, complaints := runTool(t, "doctor", "--config", path)
	require.Contains(t, report, p.B.RPC+" has no transaction index", complaints)
	require.NotContains(t, report, "On alder-1")

	log := leaveRunning(t, "courier", "--config", path)
	require.Eventually(t, func() bool { return strings.Contains(log(), "chain=birch-2 subject=endpoints risk=no_index") }, ibcclienttest.Patience, 50*time.Millisecond)
}

func TestAnotherChainsGasPriceIsReadRightly(t *testing.T) {
	p := &ibcclienttest.Pair{A: ibcclienttest.Start(t, "alder-1"), B: ibcclienttest.Start(t, "birch-2")}
	text, err := os.ReadFile(courierFile(t, p, 0, "clients=['07-tendermint-0']"))
	require.NoError(t, err)
	doctor := func(price string) (int, string, string) {
		return runTool(t, "doctor", "--config", fileWith(t, strings.ReplaceAll(string(text), "0.001stake", price)))
	}
	exit, _, complaints := doctor("1e-2stake")
	require.Equal(t, cmdline.ExitBadInput, exit)
	require.Contains(t, complaints, `gas_price: "1e-2stake" has an exponent`)
	exit, _, complaints = doctor("100000000au")
	require.NotEqual(t, cmdline.ExitBadInput, exit, complaints)
}
