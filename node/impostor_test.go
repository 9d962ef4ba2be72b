package node_test

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/statesync/swarm"
)

func init() {
	daemons["impostor"] = nodehooks.Hooks{WrapSwarm: func(honest http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.HasPrefix(r.URL.Path, swarm.PathStatus):
				claim := fmt.Sprintf(`{"chain":%q,"height":99,"checkpoints":[5]}`, larkspurtest.ChainID)
				_, _ = w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(claim))), claim...))
			case strings.HasPrefix(r.URL.Path, swarm.PathHeaders):
				honest.ServeHTTP(w, r)
			}
		})
	}}
}

func TestAStrangersEmptyOfferDoesNotKeepANodeFromASnapshot(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, stranger, joiner := nodes[0], nodes[1], nodes[2]
	validator.useStore(node.StockStore)
	stranger.kind = "impostor"
	joiner.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	start(validator, stranger)
	stranger.awaitReady(2 * snapshotEvery)

	joiner.trust(validator)
	start(joiner)
	joiner.awaitLog("no peer gave the manifest")
	joiner.awaitReady(validator.status().Height)
}

func TestJoinDoesNotListWhoeverIsConnectedToTheRPCServer(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	server, stranger, joiner := nodes[0], nodes[1], nodes[2]
	start(server, stranger)
	stranger.awaitReady(2)
	joiner.joinFromNothing(server)
	joiner.await("start", func() bool { return joiner.status().Stage != "" })

	var written struct {
		P2P struct {
			Seeds  string `toml:"seeds"`
			Listed string `toml:"persistent_peers"`
		}
	}
	text, err := os.ReadFile(joiner.path("config", "config.toml"))
	require.NoError(t, err)
	require.NoError(t, toml.Unmarshal(text, &written))
	require.Empty(t, written.P2P.Listed)
	require.Contains(t, written.P2P.Seeds, string(server.id))
	require.Contains(t, written.P2P.Seeds, string(stranger.id))
}
