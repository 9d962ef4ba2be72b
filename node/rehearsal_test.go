package node_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/node"
)

// The laboratory serves a copy of a team's data before it starts any node, so this is where bad data must show.
func TestDataThatLacksAnExtensionsFileIsNotServed(t *testing.T) {
	p := newContractNetwork(t, 0, node.StockStore)[0]
	p.stop()
	require.NoError(t, os.WriteFile(p.path(rehearsable.ScratchFile), nil, 0o600))
	output, err := p.command(rehearsable.Command, rehearsable.Serve)
	require.NoError(t, err, output)

	require.NoError(t, os.Remove(p.contractFile(2)))
	output, err = p.command(rehearsable.Command, rehearsable.Serve)
	require.Error(t, err)
	require.Contains(t, output, "the data lacks files that its state names")
}

func TestADaemonTellsTheLaboratoryOfAMempoolOfItsOwn(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.writeConfig()
	require.NoError(t, os.WriteFile(p.path(rehearsable.ScratchFile), nil, 0o600))
	for limit, own := range map[string]bool{"-1": false, "100": true} {
		output, err := p.command(rehearsable.Command, rehearsable.Describe, "--mempool.max-txs="+limit)
		require.NoError(t, err, output)
		text, err := os.ReadFile(p.path(rehearsable.AnswerFile))
		require.NoError(t, err)
		var described rehearsable.Description
		require.NoError(t, json.Unmarshal(text, &described))
		require.Equal(t, own, described.OwnMempool)
	}
}
