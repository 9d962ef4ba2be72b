package node_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/datadir"
)

// spoilAnOldBlock runs a chain's only node, and starts it again with one byte wrong in a block that consensus does not need.
func spoilAnOldBlock(validator *process) (height int64) {
	t, tx := validator.t, payment(validator.t, 1)
	start(validator)
	validator.awaitReady(30) // and likewise after it, to keep it apart from the blocks that are read at a start
	validator.submit(tx)
	height = validator.awaitSaved(tx)
	validator.awaitReady(height + 30)
	validator.stop()
	start(validator) // which moves the journal to a table
	validator.awaitReady(height + 35)
	validator.stop()

	tables, err := filepath.Glob(validator.path("data", datadir.Blocks, "*.ldb"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	at := bytes.Index(content, tx[len(tx)-40:][:16]) // of the signature, which is not compressed
	require.Positive(t, at)
	content[at] ^= 0xff
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	start(validator)
	return height
}

func TestANodeThatIsAloneGoesOnWithABadBlockThatNothingReads(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	height := spoilAnOldBlock(validator)
	validator.awaitReady(height + 80)
	require.Empty(t, validator.logLines("damaged"))
}

// A migration reads every block.
func TestANodeThatIsAloneMigratesItsHomeThoughABlockIsBad(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		height := spoilAnOldBlock(validator)
		validator.awaitReady(height + 40)
		validator.stop()
		// The home becomes as 0.1.0 left it: with no log in index.db, and on a standard node with CometBFT's index.
		require.NoError(t, os.Remove(validator.path("data", "format.json")))
		require.NoError(t, os.RemoveAll(validator.path("data", "index.db")))
		if filepath.Base(t.Name()) == "standard" {
			require.NoError(t, must(dbm.NewGoLevelDB("tx_index", validator.config.DBDir())).Close())
		}
		start(validator)
		validator.await("meet the damage", func() bool { return validator.logLines("damaged") != "" })
		require.Empty(t, validator.logLines("The node's data is damaged"))
		validator.awaitSignature(validator)
		require.Empty(t, validator.logLines("Restarting"))
	})
}

// A stock node fails the one request.
func TestANodeThatIsAloneGoesOnThoughAClientAsksForABadBlock(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	height := spoilAnOldBlock(validator)
	validator.awaitReady(height + 40)
	_, err := validator.Block(t.Context(), &height)
	require.Error(t, err)

	socket, err := jsonrpc.NewWS("tcp://"+validator.rpc, "/websocket")
	require.NoError(t, err)
	require.NoError(t, socket.Start())
	defer socket.Stop() //nolint:errcheck // it fails only if it has stopped
	require.NoError(t, socket.Call(t.Context(), "block", map[string]any{"height": height}))
	select {
	case answer := <-socket.ResponsesCh:
		require.NotNil(t, answer.Error)
	case <-time.After(patience / 4):
		t.Fatal("no answer over a websocket")
	}
	require.Empty(t, validator.logLines("Restarting"))
	validator.awaitSignature(validator)
}

// The newcomer reports heights, and has nothing with which to mend the node.
func TestANodeGoesOnThoughAPeerThatIsBehindAsksForABadBlock(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, newcomer := nodes[0], nodes[1]
	height := spoilAnOldBlock(validator)
	validator.awaitReady(height + 40)
	start(newcomer)
	validator.await("meet the damage", func() bool { return validator.logLines("damaged") != "" })
	validator.awaitReady(validator.status().Height + 40)
	require.Empty(t, validator.logLines("Restarting"))
}

// The peer has pruned its first blocks, and at first makes no snapshots.
func TestANodeWithABadBlockGoesOnBesideAPeerThatHasNothingToGive(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, peer := nodes[0], nodes[1]
	peer.kind, peer.keepBlocks = "no-snapshots", 1
	peer.useStore(node.StockStore)
	start(peer)
	height := spoilAnOldBlock(validator)
	validator.await("go on or give up", func() bool { return validator.status().Height > height+150 || validator.logLines("Restarting") != "" })
	require.Empty(t, validator.logLines("Restarting"))

	peer.stop()
	peer.kind = "honest"
	start(peer)
	validator.awaitLog("The node's data is damaged")
}

// A stock node fails the one query.
func TestANodeThatIsAloneGoesOnThoughAClientAsksForABadOldState(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	const old = 60 // apart from the versions that are read at a start
	validator.useStore(node.StockStore)
	// The damaged block of the table also has nodes that the latest tree still uses, and a snapshot would read them.
	validator.snapshotEvery = 1000 * snapshotEvery
	for _, height := range []int64{80, 82} { // the second start moves the journal to a table
		start(validator)
		validator.awaitReady(height)
		validator.stop()
	}
	db, err := leveldb.OpenFile(validator.path("data", datadir.Application), &opt.Options{ReadOnly: true})
	require.NoError(t, err)
	root := append(binary.BigEndian.AppendUint64([]byte("s/k:staking/s"), old), 0, 0, 0, 1)
	before, err := db.SizeOf([]util.Range{{Limit: root}})
	require.NoError(t, errors.Join(err, db.Close()))
	tables, err := filepath.Glob(validator.path("data", datadir.Application, "*.ldb"))
	require.NoError(t, err)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	content[before[0]+10] ^= 0xff
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))

	start(validator)
	validator.awaitReady(85)
	validator.requireOnlyQueriesToFailAt(old)
}

// A peer that can mend it comes afterwards.
func TestANodeOnTheChunkedStoreGoesOnThoughAClientAsksForABadOldState(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, peer := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte("pruning = 'nothing'\n[changeover]\nstore = 'chunked'\nswarm-port = 0\ncheckpoint-interval = 10\n"), 0o600))
	start(nodes...)
	validator.awaitReady(60)
	peer.stop()
	validator.stop()
	start(validator)
	validator.awaitReady(65)
	validator.flip("chunked.db/log-00000000002*")
	validator.requireOnlyQueriesToFailAt(29)
	start(peer)
	validator.awaitLog("The node's data is damaged")
}

func (p *process) requireOnlyQueriesToFailAt(height int64) {
	t := p.t
	for _, path := range []string{"/store/staking/key", "/cosmos.staking.v1beta1.Query/Params"} {
		res, err := p.ABCIQueryWithOptions(t.Context(), path, []byte{0x08, 1}, rpcclient.ABCIQueryOptions{Height: height})
		require.NoError(t, err)
		require.NotZero(t, res.Response.Code, path)
	}
	_, err := p.statusOverGRPC(height)
	require.Error(t, err)
	p.awaitLog("A request has failed on damaged data")
	require.Empty(t, p.logLines("Restarting"))
	p.awaitSignature(p)
}

// It has no rpc_servers, so replaying the chain is its only way back.
func TestADamagedNodeStartsFromGenesisOnlyOnceItHasAPeerToReplayFrom(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	victim.config.StateSync.RPCServers = nil
	victim.useStore(node.StockStore)
	start(nodes...)
	victim.awaitReady(5)
	victim.awaitAnchor()
	validator.stop()
	left := victim.stopAndTellHeight()

	victim.flip("blockstore.db/*.log")
	require.NoError(t, os.Remove(victim.path("log")))
	start(victim)
	victim.await("decide", func() bool { return victim.logLines("waits for a peer", "Starting from genesis") != "" })
	require.Empty(t, victim.logLines("Starting from genesis"))
	for _, entry := range []string{datadir.Application, datadir.Blocks, datadir.Results} {
		require.DirExists(t, victim.path("data", "set-aside", entry))
	}
	start(validator)
	victim.awaitReady(left + 1)
}

func TestANodeThatIsAloneGoesOnFromTheBackupThatItAsksFor(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		validator, tx, backup := newNetwork(t, 1, 0)[0], payment(t, 1), t.TempDir()
		validator.config.StateSync.RPCServers = nil
		validator.useStore(store)
		start(validator)
		validator.submit(tx)
		height := validator.awaitSaved(tx)
		validator.awaitAnchor()
		validator.stop()
		databases, err := fs.Glob(os.DirFS(validator.path("data")), "*.db")
		require.NoError(t, err)
		for _, name := range databases {
			require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(validator.path("data", name))))
		}

		validator.flip("blockstore.db/MANIFEST-*")
		start(validator)
		validator.awaitLog("restore a backup")
		validator.stop()
		require.NoDirExists(t, validator.path("data", datadir.Blocks), "a backup may be unpacked there")
		for _, name := range databases {
			require.NoError(t, errors.Join(os.RemoveAll(validator.path("data", name)), os.Rename(filepath.Join(backup, name), validator.path("data", name))))
		}
		require.NoError(t, os.Remove(validator.path("log")))
		start(validator)
		validator.await("decide", func() bool {
			return validator.status().Height >= height || validator.logLines("restore a backup") != ""
		})
		require.Empty(t, validator.logLines("restore a backup"))
		require.Equal(t, height, validator.awaitSaved(tx))
		validator.awaitSignature(validator)
		require.DirExists(t, validator.path("data", "kept", "1", "set-aside", datadir.Blocks))
	})
}

// Every checksum holds, as after a hole that an earlier start has written into tables.
func TestANodeThatLacksAPartOfItsTreeOrOfItsBlocksIsMended(t *testing.T) {
	for name, hole := range map[string]struct {
		database, prefix string
		chosen           func(key []byte) bool
	}{
		"a whole tree":    {datadir.Application, "s/k:staking/s", func([]byte) bool { return true }},
		"the last commit": {datadir.Blocks, "", func(key []byte) bool { return bytes.Contains(key, []byte("C:")) }},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			victim := nodes[1]
			victim.useStore(node.StockStore)
			start(nodes...)
			victim.awaitReady(5)
			victim.awaitAnchor()
			left := victim.stopAndTellHeight()

			db, err := leveldb.OpenFile(victim.path("data", hole.database), nil)
			require.NoError(t, err)
			entries := db.NewIterator(util.BytesPrefix([]byte(hole.prefix)), nil)
			for entries.Next() {
				if hole.chosen(entries.Key()) {
					require.NoError(t, db.Delete(entries.Key(), nil))
				}
			}
			entries.Release()
			require.NoError(t, db.Close())
			start(victim)
			victim.awaitReady(left + 5)
		})
	}
}
