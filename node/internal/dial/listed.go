package dial

import (
	"slices"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/commas"
)

// Listed returns a test of whether the operator has named a peer in config.toml, as persistent, unconditional
// or private. A connection proves its peer's id, so a stranger cannot pass for one of these.
func Listed(config *cmtconfig.P2PConfig) func(p2p.ID) bool {
	listed := map[p2p.ID]bool{}
	for _, id := range slices.Concat(IDs(config.PersistentPeers), IDs(config.UnconditionalPeerIDs), IDs(config.PrivatePeerIDs)) {
		listed[p2p.ID(id)] = true
	}
	return func(id p2p.ID) bool { return listed[id] }
}

// IDs returns the peers' ids in one of config.toml's lists, which may give addresses too.
func IDs(list string) (ids []string) {
	for _, peer := range commas.Split(list) {
		id, _, _ := strings.Cut(strings.TrimPrefix(peer, "tcp://"), "@")
		ids = append(ids, id)
	}
	return ids
}
