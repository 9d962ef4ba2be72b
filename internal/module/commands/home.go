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

const chainIDDefault = "by default, that in client.toml or genesis.json, unless they differ"

// chainOf reads the home's files itself, since not every daemon's root command does.
func chainOf(cmd *cobra.Command, named string) (string, error) {
	config := server.GetServerContextFromCmd(cmd).Config
	if named != "" {
		return named, nil
	}
	ofClient, ofGenesis := cmp.Or(client.GetClientContextFromCmd(cmd).ChainID, chainOfClient(config.RootDir)), chainOfGenesis(config.GenesisFile())
	switch id := cmp.Or(ofClient, ofGenesis); {
	case id == "":
		return "", errors.New("name the chain with --chain-id")
	case id != cmp.Or(ofGenesis, id): // as after a restart under a new id
		return "", fmt.Errorf("client.toml names %q, and genesis.json %q: correct the one that is stale, or give --chain-id", ofClient, ofGenesis)
	default:
		return id, nil
	}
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
