package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	gov "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/textfile/textfiletest"
)

func TestAPlanIsCheckedHoweverItWasSaved(t *testing.T) {
	node := withIdleModule(t, ibcclienttest.Start(t, "alder-1"))
	_, plan, complaints := runTool(t, "propose", "plan", "--to", "staking", "--bonus", " 7stake, 5ulark,", "--node", node)
	exit, clean, _ := runTool(t, "propose", "check", fileWith(t, plan), "--node", node)
	require.Zero(t, exit, complaints)
	require.Contains(t, clean, "bonus: 7stake,5ulark.")
	verdicts := regexp.MustCompile(`(?m)^\S.*`) // the findings under them quote balances, which grow
	for way, saved := range textfiletest.Ways(plan) {
		exit, report, warning := runTool(t, "propose", "check", fileWith(t, saved), "--node", node)
		require.Zero(t, exit, way)
		require.Equal(t, verdicts.FindAllString(clean, -1), verdicts.FindAllString(report, -1), way)
		require.Equal(t, way == "marked" || strings.HasPrefix(way, "UTF-16"), strings.Contains(warning, "`tx gov submit-proposal` cannot read"), way)
	}
}

func TestNoRefusalNamesAPathOfTheBuild(t *testing.T) {
	plan := func(source string) string {
		return fileWith(t, `{"messages": [{"@type": "/changeover.v1.MsgPlan", "plan": {"source": `+source+`}}]}`)
	}
	for said, args := range map[string][]string{
		"the set is empty": {"check", plan(`{"@type": "/changeover.v1.ListTerms"}`)},
		`client id "7"`:    {"plan", "--min-opted-in", "1/2", "--client", "7"},
	} {
		_, _, complaints := runTool(t, append([]string{"propose"}, args...)...)
		require.Contains(t, complaints, said)
		require.NotContains(t, complaints, ".go:")
	}
}

func TestAChainWhoseCoinHasTwoLettersGetsItsPlan(t *testing.T) {
	params, err := (&gov.QueryParamsResponse{Params: &gov.Params{MinDeposit: sdk.Coins{{Denom: "au", Amount: sdkmath.NewInt(10)}}, MinDepositRatio: "0.5"}}).Marshal()
	require.NoError(t, err)
	chain := withIdleModule(t, ibcclienttest.Start(t, "alder-1"))
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct{ ID json.RawMessage }
		if body, _ := io.ReadAll(r.Body); json.Unmarshal(body, &call) == nil && bytes.Contains(body, []byte("/cosmos.gov.v1.Query/Params")) {
			fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"response": {"value": %q}}}`, call.ID, base64.StdEncoding.EncodeToString(params))
		} else {
			http.Redirect(w, r, chain, http.StatusTemporaryRedirect)
		}
	}))
	defer node.Close()
	output, err := toolProcess(t, "propose", "plan", "--to", "staking", "--bonus", "5au", "--node", node.URL).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), `"deposit": "10au"`)
	require.Contains(t, string(output), "share 5au")
}
