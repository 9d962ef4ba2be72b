package transition

import (
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"

	"example.org/changeover/node/internal/keyfile"
	"example.org/changeover/x/changeover/types"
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

func (r *Readiness) renewGrant(to crypto.PubKey) (*types.HeartbeatKeyGrant, error) {
	grant, err := r.cfg.Guard.Grant(to, r.cfg.Tip.Now().Height)
	if grant != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.grant = grant
	}
	return grant, err
}

// grantAt returns the latest grant, if it has at least so many blocks left.
func (r *Readiness) grantAt(height, left int64) *types.HeartbeatKeyGrant {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.grant == nil || r.grant.Height+types.GrantBlocks < height+left {
		return nil
	}
	return r.grant
}

// keepGrantForNotice has one ready throughout a plan. A signer that is voting gives one only between heights, which a stop should not wait for.
func (r *Readiness) keepGrantForNotice(height int64, status types.QueryValidatorStatusResponse) {
	if r.cfg.Key == nil && status.NoticeHeight != 0 && r.grantAt(height, types.GrantBlocks/2) == nil {
		_, _ = r.renewGrant(r.validator.Key.PubKey()) // and again after the next block
	}
}
