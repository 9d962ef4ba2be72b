package node

import (
	"fmt"
	"os"
	"path/filepath"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	serverlog "github.com/cosmos/cosmos-sdk/server/log"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"

	"example.org/changeover/internal/nodehooks"
	"example.org/changeover/node/internal/anchor"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/disk"
	"example.org/changeover/node/internal/hearsay"
	"example.org/changeover/node/internal/recovery"
)

// home is a node's folder, as it was read when the process began. No field changes afterwards.
type home struct {
	options   Options
	hooks     nodehooks.Hooks
	serverCtx *server.Context
	clientCtx client.Context

	config  appSettings
	comet   *cmtconfig.Config
	sdk     serverconfig.Config
	genesis *cmttypes.GenesisDoc
	// genesisIsHearsay is set if join has supplied the file. Only the chain's id in it is believed.
	genesisIsHearsay bool
	// introducers are the RPC servers' own nodes, as far as the node is to stay connected to them.
	introducers string
	key         *p2p.NodeKey
	listed      func(p2p.ID) bool
	anchor      anchor.File
	log         log.Logger
	cometLog    cmtlog.Logger
	data        *disk.Data
	recovery    *recovery.Recovery
	// stillParting holds a token if a stop has been given longer to hand on the mempool.
	stillParting chan struct{}
}

func readHome(serverCtx *server.Context, clientCtx client.Context, options Options) (_ *home, err error) {
	h := &home{
		options: options, hooks: nodehooks.From(clientCtx.CmdContext),
		serverCtx: serverCtx, clientCtx: clientCtx, comet: serverCtx.Config, listed: dial.Listed(serverCtx.Config.P2P),
		log: serverCtx.Logger.With("module", "node"), cometLog: serverlog.CometLoggerWrapper{Logger: serverCtx.Logger},
		stillParting: make(chan struct{}, 1),
	}
	h.recovery, h.data = recovery.New(h.comet, h.log)
	if err := h.data.CheckPlaces(); err != nil {
		return nil, err
	}
	if h.config, err = readConfig(serverCtx.Viper); err != nil {
		return nil, err
	}
	for part, on := range serverCtx.Viper.GetStringMap("changeover.fast") {
		if on == true && options.Replace == nil {
			return nil, fmt.Errorf("app.toml turns on %s under [changeover.fast], but this daemon was built without package fast: remove that section", part)
		}
	}
	if !options.ChunkedStore {
		h.config.Store = stockStore
	}
	if h.sdk, err = serverconfig.GetConfig(serverCtx.Viper); err != nil {
		return nil, err
	}
	if err := h.sdk.ValidateBasic(); err != nil {
		return nil, err
	}
	if h.key, err = p2p.LoadOrGenNodeKey(h.comet.NodeKeyFile()); err != nil {
		return nil, err
	}
	if h.genesis, err = readGenesis(h.comet.GenesisFile()); err != nil {
		return nil, err
	}
	if err := h.doubtHearsay(); err != nil {
		return nil, err
	}
	h.anchor = anchor.File{Config: h.comet, ChainID: h.genesis.ChainID}
	return h, nil
}

// doubtHearsay takes the first height of a fetched genesis file to be 1, which can only make the node ask for more history, and claim less.
func (h *home) doubtHearsay() error {
	record, err := hearsay.Read(h.comet)
	if err != nil {
		return err
	}
	h.introducers = record.PeersToKeep(h.comet.P2P)
	if h.genesisIsHearsay, err = record.HasGenesis(h.comet); h.genesisIsHearsay {
		h.genesis.InitialHeight = 1
	}
	return err
}

func readGenesis(path string) (*cmttypes.GenesisDoc, error) {
	file, err := genutiltypes.AppGenesisFromFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := file.ToGenesisDoc()
	if err != nil {
		return nil, err
	}
	return genesis, genesis.ValidateAndComplete()
}

// SyncConfig makes a home's settings and keys outlive a loss of power. Call it after init.
func SyncConfig(home string) { disk.SyncConfig(home) }

// DropEmptyConfig removes the files that a loss of power has left empty before they were synced, so that
// they are made again. A consensus key is never made again unasked. Call it before the settings are read.
func DropEmptyConfig(home string) {
	for _, name := range []string{"app.toml", "client.toml", cmtconfig.DefaultConfigFileName, cmtconfig.DefaultNodeKeyName} {
		path := filepath.Join(home, cmtconfig.DefaultConfigDir, name)
		if file, err := os.Lstat(path); err == nil && file.Mode().IsRegular() && file.Size() == 0 {
			_ = os.Remove(path) // if it stays, reading it will say what is wrong
		}
	}
}
