package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/operator/courier"
	"example.org/changeover/x/changeover/types"
)

// withPrefix is an endpoint that says its chain has that prefix.
func withPrefix(t *testing.T, node, prefix string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("Query/Bech32Prefix")) {
			var call struct{ ID json.RawMessage }
			_ = json.Unmarshal(body, &call)
			value, _ := (&authtypes.Bech32PrefixResponse{Bech32Prefix: prefix}).Marshal()
			fmt.Fprintf(w, `{"jsonrpc": "2.0", "id": %s, "result": {"response": {"value": %q}}}`, call.ID, base64.StdEncoding.EncodeToString(value))
		} else if response, err := http.Post(node, "application/json", bytes.NewReader(body)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// runApart gives the tool a process of its own, since the SDK's prefix is global, and the test's chains have another.
func runApart(t *testing.T, args ...string) (stdout, stderr string) {
	var complaints strings.Builder
	cmd := toolProcess(t, args...)
	cmd.Stderr = &complaints
	out, _ := cmd.Output()
	return string(out), complaints.String()
}

func TestAListIsChangedOnAChainWithAPrefixOfItsOwn(t *testing.T) {
	list := listOf("Ash", "Birch", "Cedar", "Damson", "Elm")
	for i, v := range list.Validators {
		list.Validators[i].Payee = sdk.MustBech32ifyAddressBytes("alder", keyOf(v.Name).PubKey().Address())
	}
	node := withPrefix(t, withHistory(t, ibcclienttest.Start(t, "alder-1"), historyOf(t, types.Rules{}, list)), "alder")
	for said, flags := range map[string][]string{
		"leaves":             {"--drop", "Ash"},
		"goes from 10 to 11": {"--power", "Ash=11"},
		"joins":              {"--add", listingOf(t, "Fir", "Fir")},
	} {
		draft, complaints := runApart(t, append([]string{"propose", "plan", "--node", node}, flags...)...)
		require.Contains(t, draft, said, complaints)
		report, complaints := runApart(t, "propose", "check", fileWith(t, draft), "--node", node)
		require.Contains(t, report, said, complaints)
		require.NotContains(t, report, "Bech32")
	}
}

// The guide's file names no prefix.
func TestNamingClientsGivesACourierEachChainsPrefix(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	saying := func(prefix string) string {
		return strings.TrimPrefix(withPrefix(t, "http://"+p.B.RPC, prefix), "http://")
	}
	for wanted, endpoints := range map[string][]string{"birch": {saying("birch"), saying("birch")}, "cosmos": {saying("false"), p.B.RPC}} {
		path := unnamedFile(t, p, endpoints...)
		exit, report, complaints := runTool(t, "courier", "name-clients", "--config", path)
		require.Zero(t, exit, report+complaints)
		cfg, err := courier.LoadConfig(path)
		require.NoError(t, err)
		require.Equal(t, []string{"cosmos", wanted}, []string{cfg.Chain.Prefix, cfg.Links[0].Prefix})
	}
}
