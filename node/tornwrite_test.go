package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
)

const tornPage = 4096

// tearDatabase leaves what a loss of power can leave of a write that was never synced: the file has its new length, and
// the page in which the write began is on the disk. The later pages are not, and read as zeros. Or else the file ends at that page.
func (p *process) tearDatabase(name string, zeros bool) {
	db, err := dbm.NewGoLevelDB(name, p.path("data"))
	require.NoError(p.t, err)
	require.NoError(p.t, db.Set([]byte("never synced"), bytes.Repeat([]byte("x"), 3*tornPage)))
	require.NoError(p.t, db.Close())

	journals, err := filepath.Glob(p.path("data", name+".db", "*.log"))
	require.NoError(p.t, err)
	require.Len(p.t, journals, 1)
	content, err := os.ReadFile(journals[0])
	require.NoError(p.t, err)
	if clear(content[tornPage:]); !zeros {
		content = content[:tornPage]
	}
	require.NoError(p.t, os.WriteFile(journals[0], content, 0o600))
}

// Nothing that was synced is missing.
func TestAWholeSetThatLosesPowerAsItStoresABlockResumesByItself(t *testing.T) {
	for name, c := range map[string]struct {
		kind  string
		zeros bool
	}{
		"the file is cut short":                  {"honest", false},
		"the file ends in zeros":                 {"honest", true},
		"the file ends in zeros, on stock nodes": {"stock", true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 2, 0)
			for _, p := range nodes {
				if p.kind = c.kind; c.kind == "stock" {
					p.useStore(node.StockStore)
				}
			}
			start(nodes...)
			nodes[0].submit(payment(t, 1))
			nodes[0].awaitSaved(payment(t, 1))
			time.Sleep(2 * time.Second) // for the trust anchors
			for _, p := range nodes {
				p.kill()
			}
			for _, p := range nodes {
				p.tearDatabase("blockstore", c.zeros)
			}

			start(nodes...)
			nodes[0].submit(payment(t, 2))
			nodes[0].awaitSaved(payment(t, 2))
		})
	}
}

// Once the blocks are pruned, the archives have the only copies of old headers, a handoff's among them.
func TestAWholeSetThatLosesPowerAsItArchivesABlockKeepsItsOldHeaders(t *testing.T) {
	for name, zeros := range map[string]bool{"the file is cut short": false, "the file ends in zeros": true} {
		t.Run(name, func(t *testing.T) {
			nodes, old := newNetwork(t, 2, 0), int64(3)
			genesis, err := genutiltypes.AppGenesisFromFile(nodes[0].config.GenesisFile())
			require.NoError(t, err)
			genesis.Consensus.Params.Evidence.MaxAgeDuration = time.Millisecond // for so long, CometBFT keeps a pruned block's header
			for _, p := range nodes {
				p.keepBlocks = 1
				require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
			}
			start(nodes...)
			for _, p := range nodes {
				p.await("prune that block", func() bool {
					status, err := p.Status(t.Context())
					return err == nil && status.SyncInfo.EarliestBlockHeight > old+1
				})
			}
			for _, p := range nodes {
				p.kill()
			}
			for _, p := range nodes {
				p.tearDatabase("archive", zeros)
			}

			start(nodes...)
			nodes[0].submit(payment(t, 1))
			nodes[0].awaitSaved(payment(t, 1))
			nodes[0].await("serve the old header", func() bool {
				_, err := nodes[0].Commit(t.Context(), &old)
				return err == nil
			})
		})
	}
}
