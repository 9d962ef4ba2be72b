package fast

import (
	"errors"
	"fmt"
	"time"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/viper"

	"example.org/changeover/node/internal/rpc"
)

// ConfigTemplate is the fast node's section of app.toml, to follow [node.ConfigTemplate].
const ConfigTemplate = `
# Each of these four takes the place of a part of CometBFT or the SDK, for the sake of speed. Any may be
# turned off, and with all of them off this is a standard node. Nodes of every kind share one chain.
[changeover.fast]

# A mempool that fetches and checks each transaction once, while blocks execute.
mempool = true
# Votes and blocks are relayed among listed peers, and a busy chain pauses less between blocks.
consensus = true
# The index is pruned with the blocks, and a search gives at most 50,000 results. It applies if indexer = "kv".
tx-index = true
# Signatures are checked once, on other cores, and a block executes while it is voted on.
execution = true

# With the mempool above, a block that this node proposes is full at this size, whatever the chain would allow, so that
# an overloaded chain goes on making blocks. The node proposes less if that would take it long to execute.
block-bytes = 5000000

# With the mempool above, broadcast_tx_sync says yes once a block has the transaction. If none has within this
# time, which is at most a minute, it gives an error. With 0 it says yes at once and promises nothing, as a stock node does.
share-wait = "1m"
`

// appSettings is the [changeover.fast] section of app.toml. A switch that is missing is on.
type appSettings struct {
	Mempool   bool `mapstructure:"mempool"`
	Consensus bool `mapstructure:"consensus"`
	TxIndex   bool `mapstructure:"tx-index"`
	// RPC is only accepted. Every node now does what it turned on.
	RPC bool `mapstructure:"rpc"`
	// Execution is for the application to obey, by way of fastexec.Wanted.
	Execution bool `mapstructure:"execution"`

	BlockBytes int           `mapstructure:"block-bytes"`
	ShareWait  time.Duration `mapstructure:"share-wait"`
}

// readConfig refuses a key that it does not know, since a misspelt switch would stay on.
func readConfig(settings servertypes.AppOptions) (appSettings, error) {
	config := appSettings{Mempool: true, Consensus: true, TxIndex: true, RPC: true, Execution: true, BlockBytes: 5_000_000, ShareWait: rpc.LongestHold}
	section := viper.New()
	values, _ := settings.Get("changeover.fast").(map[string]any)
	if err := errors.Join(section.MergeConfigMap(values), section.UnmarshalExact(&config)); err != nil {
		return config, fmt.Errorf("app.toml, [changeover.fast]: %w", err)
	}
	if config.ShareWait < 0 || config.ShareWait > rpc.LongestHold {
		return config, fmt.Errorf("app.toml, [changeover.fast]: share-wait is %s, and must be from 0 to %s", config.ShareWait, rpc.LongestHold)
	}
	if config.BlockBytes < 1000 {
		return config, fmt.Errorf("app.toml, [changeover.fast]: block-bytes is %d, and must be at least 1000", config.BlockBytes)
	}
	return config, nil
}
