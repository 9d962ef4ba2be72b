package cli

import (
	"errors"
	"slices"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/internal/subprocess"
)

// TakeJoinsVariables lets a start go on with the servers and peers that the variables of join's flags name, since join does not save those.
func TakeJoinsVariables(config *cmtconfig.Config) error { return takeVariables(config, nil) }

// takeVariables leaves out those of the flags that were given, and so are in config.toml.
func takeVariables(config *cmtconfig.Config, given []string) error {
	variables := subprocess.Variables()
	read := func(flag string) string {
		if slices.Contains(given, flag) {
			return ""
		}
		return variables.GetString(flag)
	}
	var j joinFlags
	err := errors.Join(j.rpc.Set(read("chain-rpc")), j.peers.Set(read("peers")))
	j.nameOthers(config)
	return err
}
