package courier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var registryFiles = []string{
	"chain.json", `{
		"$schema": "../chain.schema.json", "chain_name": "tansy", "chain_id": "tansy-2", "bech32_prefix": "tansy",
		"fees": {"fee_tokens": [{"denom": "utan", "fixed_min_gas_price": 0.0000001, "average_gas_price": 0.0000025}]},
		"apis": {"rpc": [{"address": "https://rpc.tansy.example", "provider": "Tansy"}], "rest": []}}`,
	"ours.json", `{
		"chain_1": {"chain_name": "larkspur", "client_id": "07-tendermint-1", "connection_id": "connection-1"},
		"chain_2": {"chain_name": "tansy", "client_id": "07-tendermint-9", "connection_id": "connection-4"}, "channels": []}`,
	"others.json", `{"chain_1": {"chain_name": "larkspur", "client_id": "07-tendermint-2"}, "chain_2": {"chain_name": "sorrel"}}`,
}

func TestRegistryFillsInWhatIsNotSet(t *testing.T) {
	cfg, err := load(t, minimal+`registry = "chain.json"
registry_ibc = "ours.json"
rpc = ["http://127.0.0.1:2"]`, registryFiles...)
	require.NoError(t, err)
	link := cfg.Links[0]
	require.Equal(t, "tansy-2", link.ID)
	require.Equal(t, "tansy", link.Prefix)
	require.Equal(t, "0.0000025utan", link.GasPrice)
	require.Equal(t, []string{"http://127.0.0.1:2", "https://rpc.tansy.example"}, link.RPC)
	require.Equal(t, []string{"07-tendermint-9"}, link.Clients)
}

func TestRegistryFilesOfAnotherChainAreRefused(t *testing.T) {
	_, err := load(t, minimal+sorrel+`registry = "chain.json"`, registryFiles...)
	require.ErrorContains(t, err, `describes "tansy-2", not "sorrel-4"`)

	_, err = load(t, minimal+"registry = \"chain.json\"\nregistry_ibc = \"others.json\"", registryFiles...)
	require.ErrorContains(t, err, `names no client on "tansy-2"`)
}
