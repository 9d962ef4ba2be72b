package changeovertest

import (
	"encoding/json"
	"os"
	"path/filepath"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/privval"
	"github.com/cosmos/cosmos-sdk/codec"
)

// Home adds files of the chain's own to the node's home, before the application is built. That has
// the folders config and data by then, and a priv_validator_key.json with key, which is the first staked validator's.
func Home(prepare func(home string, key crypto.PrivKey) error) Option {
	return func(s *setup) { s.prepareHome = prepare }
}

// Stakers edits the genesis once it has the staked validators, for a chain that wants more of them than a consensus key.
// Each one's operator has the same bytes as its consensus address. The validators of a list have nothing but their consensus keys.
func Stakers(edit func(cdc codec.Codec, genesis map[string]json.RawMessage, keys []crypto.PrivKey)) Option {
	return func(s *setup) { s.editStakers = edit }
}

// Extensions makes each voter's vote extension, for an application whose ExtendVote signs with a key that only one node has.
// For a voter that [Stakers] was not given, it must return what a node without such a key would.
func Extensions(of func(voter crypto.PrivKey, vote *abci.RequestExtendVote) ([]byte, error)) Option {
	return func(s *setup) { s.extend = of }
}

func (c *chain) makeHome(home string, own validator) error {
	config := cmtconfig.DefaultConfig().SetRoot(home)
	for _, file := range []string{config.PrivValidatorKeyFile(), config.PrivValidatorStateFile()} {
		if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
			return err
		}
	}
	if _, err := os.Stat(config.PrivValidatorKeyFile()); os.IsNotExist(err) { // whoever calls Check may have brought a home
		privval.NewFilePV(own.PrivKey, config.PrivValidatorKeyFile(), config.PrivValidatorStateFile()).Save()
	}
	if c.prepareHome == nil {
		return nil
	}
	return c.prepareHome(home, own.PrivKey)
}

func keysOf(validators []validator) (keys []crypto.PrivKey) {
	for _, v := range validators {
		keys = append(keys, v.PrivKey)
	}
	return keys
}
