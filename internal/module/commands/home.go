// Package commands is those that a daemon has with any kind of node: listing, rotation, edit-validator, resign, leave and rehearsal.
package commands

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"

	"example.org/changeover/internal/module/keyfile"
	"example.org/changeover/internal/textfile"
)

const chainIDDefault = "by default, that in client.toml, or else in genesis.json"

// chainOf reads the home's files itself, since not every daemon's root command does.
func chainOf(cmd *cobra.Command, named string) (string, error) {
	config := server.GetServerContextFromCmd(cmd).Config
	id := cmp.Or(named, client.GetClientContextFromCmd(cmd).ChainID, chainOfClient(config.RootDir), chainOfGenesis(config.GenesisFile()))
	if id == "" {
		return "", errors.New("name the chain with --chain-id")
	}
	return id, nil
}

func chainOfClient(home string) string {
	settings := viper.New()
	settings.SetConfigType("toml")
	text, _ := textfile.Read(filepath.Join(home, "config", "client.toml")) // what cannot be read names no chain
	_ = settings.ReadConfig(bytes.NewReader(text))
	return settings.GetString(flags.FlagChainID)
}

func chainOfGenesis(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	id, _ := genutiltypes.ParseChainIDFromGenesis(textfile.Decode(file))
	if strings.HasPrefix(id, "test-chain-") { // init made that up
		return ""
	}
	return id
}

func readKey(path string) (crypto.PrivKey, error) {
	key, err := keyfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: run init first, or name the node's --home", err)
	}
	return key, err
}
