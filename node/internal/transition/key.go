package transition

import (
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/node/internal/keyfile"
)

// LocalKey reads the consensus key, and returns nil if that is with a remote signer.
func LocalKey(config *cmtconfig.Config, public crypto.PubKey) crypto.PrivKey {
	if config.PrivValidatorListenAddr != "" {
		return nil // even if a copy lies here: a heartbeat should show that the signer works
	}
	key, err := keyfile.Read(config.PrivValidatorKeyFile())
	if err != nil || !key.PubKey().Equals(public) {
		return nil
	}
	return key
}
