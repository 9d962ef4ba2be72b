package swarm

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/statesync/extension"
)

// The operator has named it by addresses alone, in swarm-peers.
func TestASwarmPeerIsOneWitnessHoweverManyNamesItHas(t *testing.T) {
	inventory := extension.Inventory{Height: 23}
	text, err := sealInventory(testChain, inventory, ed25519.GenPrivKey())
	require.NoError(t, err)
	client := &Client{config: Config{Chain: testChain}}
	first, err := client.checkSeal("localhost:1", text, inventory)
	require.NoError(t, err)
	second, err := client.checkSeal("127.0.0.1:1", text, inventory)
	require.True(t, err != nil || first == second, "one node counts as two")
}
