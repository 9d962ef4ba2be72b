package adopter_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheDaemonMakesAGenesisFileWithAValidator(t *testing.T) {
	said, err := exec.CommandContext(t.Context(), "sh", "-ec", `go build -o "$0/adopterd" ./before && cd "$0"
		./adopterd init one --chain-id one
		./adopterd keys add me --keyring-backend test
		./adopterd genesis add-genesis-account me 2000000stake --keyring-backend test
		./adopterd genesis gentx me 1000000stake --chain-id one --keyring-backend test
		./adopterd genesis collect-gentxs
		./adopterd genesis validate`, t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", said)
	require.Contains(t, string(said), "is a valid genesis file")
}
