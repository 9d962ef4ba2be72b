// Package home holds what every part of a node may know: its settings, its identity and its folders.
package home

import (
	"fmt"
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

	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node/internal/anchor"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/keyfile"
	"example.org/changeover/node/internal/recovery"
	"example.org/changeover/node/internal/remote"
	"example.org/changeover/node/internal/unverified"
)

// Home is a node's folder, as it was read when the process began. No field changes afterwards.
type Home struct {
	Hooks     nodehooks.Hooks
	ServerCtx *server.Context
	ClientCtx client.Context

	Settings Settings
	Comet    *cmtconfig.Config
	SDK      serverconfig.Config
	Genesis  *cmttypes.GenesisDoc
	// GenesisIsUnverified is set if join has supplied the file. Only the chain's id in it is believed.
	GenesisIsUnverified bool
	// Introducers are the RPC servers' own nodes, as far as the node is to stay connected to them.
	Introducers string
	// Servers are config.toml's rpc_servers.
	Servers  remote.Servers
	Key      *p2p.NodeKey
	Listed   func(p2p.ID) bool
	Anchor   anchor.File
	Log      log.Logger
	CometLog cmtlog.Logger
	Data     *datadir.Data
	Recovery *recovery.Recovery
	// StillParting holds a token if a stop has got further, and so is given longer.
	StillParting chan struct{}
}

// Built says what a daemon was built with.
type Built struct{ ChunkedStore, Fast bool }

// ReadConfig reads only the settings, and writes nothing.
func ReadConfig(serverCtx *server.Context, clientCtx client.Context, built Built) (_ *Home, err error) {
	h := &Home{
		Hooks:     nodehooks.From(clientCtx.CmdContext),
		ServerCtx: serverCtx, ClientCtx: clientCtx, Comet: serverCtx.Config, Listed: dial.Listed(serverCtx.Config.P2P),
		Log: serverCtx.Logger.With("module", "node"), CometLog: serverlog.CometLoggerWrapper{Logger: serverCtx.Logger},
		StillParting: make(chan struct{}, 1),
	}
	h.Recovery, h.Data = recovery.New(h.Comet, h.Log)
	if err := h.Data.CheckLayout(); err != nil {
		return nil, err
	}
	if h.Settings, err = ReadSettings(serverCtx.Viper); err != nil {
		return nil, err
	}
	for part, on := range serverCtx.Viper.GetStringMap("changeover.fast") {
		if on == true && !built.Fast {
			return nil, fmt.Errorf("app.toml turns on %s under [changeover.fast], but this daemon was built without package fast: remove that section", part)
		}
	}
	if !built.ChunkedStore {
		h.Settings.Store = StockStore
	}
	if h.SDK, err = serverconfig.GetConfig(serverCtx.Viper); err != nil {
		return nil, err
	}
	if err := h.SDK.ValidateBasic(); err != nil {
		return nil, err
	}
	if h.Servers, err = remote.Dial(h.Comet.StateSync.RPCServers); err != nil {
		return nil, fmt.Errorf("config.toml, [statesync]: rpc_servers: %w", err)
	}
	return h, nil
}

// Read also reads the node's key and the genesis file.
func Read(serverCtx *server.Context, clientCtx client.Context, built Built) (*Home, error) {
	h, err := ReadConfig(serverCtx, clientCtx, built)
	if err != nil {
		return nil, err
	}
	if err := h.checkNoKeyIsLost(); err != nil {
		return nil, err
	}
	if h.Key, err = keyfile.NodeKey(h.Comet.NodeKeyFile()); err != nil {
		return nil, err
	}
	if h.Genesis, err = readGenesis(h.Comet.GenesisFile()); err != nil {
		return nil, err
	}
	if err := h.doubtFetchedGenesis(); err != nil {
		return nil, err
	}
	h.Anchor = anchor.File{Config: h.Comet, ChainID: h.Genesis.ChainID}
	return h, nil
}

// doubtFetchedGenesis takes the first height of a fetched genesis file to be 1, which can only make the node ask for more history, and claim less.
func (h *Home) doubtFetchedGenesis() error {
	record, err := unverified.Read(h.Comet)
	if err != nil {
		return err
	}
	if record.WasDamaged() {
		h.Log.Error("The record of what join fetched was damaged, so the genesis file counts as unverified: check that, and remove the record", "record", unverified.Path(h.Comet))
	}
	h.Introducers = record.PeersToKeep(h.Comet.P2P)
	if h.GenesisIsUnverified, err = record.HasGenesis(h.Comet); h.GenesisIsUnverified {
		h.Genesis.InitialHeight = 1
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

// ConfigFile is the path of config.toml.
func ConfigFile(config *cmtconfig.Config) string {
	return filepath.Join(config.RootDir, cmtconfig.DefaultConfigDir, cmtconfig.DefaultConfigFileName)
}
