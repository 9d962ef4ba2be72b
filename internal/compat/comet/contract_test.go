package comet_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/abci/example/kvstore"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/pex"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/testing/testport"
)

// chain is CometBFT by itself, with one validator.
type chain struct {
	*comet.Node
	databases map[string]dbm.DB
	signer    cmttypes.MockPV
}

func build(t *testing.T) chain {
	c := chain{databases: map[string]dbm.DB{}, signer: cmttypes.NewMockPV()}
	config := cmtconfig.TestConfig().SetRoot(t.TempDir())
	cmtconfig.EnsureRoot(config.RootDir)
	config.RPC.ListenAddress, config.RPC.GRPCListenAddress, config.P2P.ListenAddress = "", "", testport.Reserve(t)
	config.P2P.PexReactor = false // which writes its book after the node has stopped
	key, err := p2p.LoadOrGenNodeKey(config.NodeKeyFile())
	require.NoError(t, err)
	genesis := &cmttypes.GenesisDoc{ChainID: "contract", Validators: []cmttypes.GenesisValidator{{PubKey: c.signer.PrivKey.PubKey(), Power: 1}}}
	require.NoError(t, genesis.ValidateAndComplete())
	c.Node, err = comet.NewNode(t.Context(), config, c.signer, key, proxy.NewLocalClientCreator(kvstore.NewInMemoryApplication()),
		func() (*cmttypes.GenesisDoc, error) { return genesis, nil },
		func(db *cmtconfig.DBContext) (dbm.DB, error) {
			c.databases[db.ID] = dbm.NewMemDB()
			return c.databases[db.ID], nil
		}, comet.DefaultMetricsProvider(config.Instrumentation), log.NewNopLogger())
	require.NoError(t, err)
	return c
}

// runTo returns with the node stopped.
func (c chain) runTo(t *testing.T, height int64) {
	require.NoError(t, c.Start())
	require.Eventually(t, func() bool { return c.BlockStore().Height() > height }, time.Minute, time.Millisecond)
	require.NoError(t, c.Stop())
	c.Wait()
}

func (c chain) has(t *testing.T, db, key string) {
	t.Helper()
	found, err := c.databases[db].Has([]byte(key))
	require.NoError(t, err)
	require.True(t, found, "%s.db has no row %q", db, key)
}

// The archive stands behind these rows, and a joiner keeps the last one out.
func TestTheStoresKeepTheirKeys(t *testing.T) {
	c := build(t)
	c.runTo(t, 2)
	c.has(t, "blockstore", "H:2")
	c.has(t, "blockstore", "C:2")
	c.has(t, "state", "validatorsKey:2")
	c.has(t, "state", "genesisDoc")
}

// Package evidence and the archive read and write the pool's rows: 1 for what is pending, and 0 for what is committed.
func TestTheEvidencePoolKeepsItsKeys(t *testing.T) {
	c := build(t)
	c.runTo(t, 3)
	evidence, err := cmttypes.NewMockDuplicateVoteEvidenceWithValidator(2, c.BlockStore().LoadBlockMeta(2).Header.Time, c.signer, "contract")
	require.NoError(t, err)
	evidence.TotalVotingPower, evidence.ValidatorPower = 1, 1
	require.NoError(t, c.EvidencePool().AddEvidence(evidence))
	row := fmt.Sprintf("%0.16X/%X", evidence.Height(), evidence.Hash())
	c.has(t, "evidence", "\x01"+row)

	state := c.EvidencePool().State()
	state.LastBlockHeight++
	c.EvidencePool().Update(state, cmttypes.EvidenceList{evidence})
	c.has(t, "evidence", "\x00"+row)
}

// Our reactors take the places of these, and the switch needs room for the channels that we add.
func TestTheReactorsKeepTheirNamesAndLeaveSixChannels(t *testing.T) {
	c := build(t)
	for _, name := range []string{"CONSENSUS", "BLOCKSYNC", "STATESYNC", "MEMPOOL", "EVIDENCE"} {
		require.NotNil(t, comet.Reactor(c.Switch(), name), name)
	}
	info := c.NodeInfo().(p2p.DefaultNodeInfo)
	info.Channels = append(info.Channels, pex.PexChannel, 0x70, 0x71, 0x72, 0x73, 0x74, 0x75)
	require.NoError(t, info.Validate())
}

type headers struct {
	cmttypes.NopEventBus
	heights chan int64
}

func (h headers) PublishEventNewBlockHeader(e cmttypes.EventDataNewBlockHeader) error {
	select {
	case h.heights <- e.Header.Height:
	default:
	}
	return nil
}

func TestTheExecutorOfConsensusPublishesItsBlocks(t *testing.T) {
	c := build(t)
	env, err := c.ConfigureRPC()
	require.NoError(t, err)
	executor, err := comet.ExecutorOf(env.ConsensusState.(*comet.Consensus))
	require.NoError(t, err)
	heard := headers{heights: make(chan int64, 1)}
	executor.SetEventBus(heard)
	c.runTo(t, 1)
	require.Len(t, heard.heights, 1)
	require.EqualValues(t, 1, <-heard.heights)
}

// A start repairs the consensus log record by record.
func TestARecordOfTheConsensusLogIsAChecksumALengthAndItsBytes(t *testing.T) {
	var written bytes.Buffer
	require.NoError(t, consensus.NewWALEncoder(&written).Encode(&consensus.TimedWALMessage{Time: time.Now(), Msg: consensus.EndHeightMessage{Height: 7}}))
	record := written.Bytes()
	require.Equal(t, crc32.Checksum(record[8:], crc32.MakeTable(crc32.Castagnoli)), binary.BigEndian.Uint32(record))
	require.EqualValues(t, len(record)-8, binary.BigEndian.Uint32(record[4:]))
}

// Only that line of its own log says that CometBFT can no longer write the consensus log.
func TestAFailureOfTheConsensusLogKeepsItsWords(t *testing.T) {
	dir, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/cometbft/cometbft").Output()
	require.NoError(t, err)
	source, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(dir)), "consensus", "wal.go"))
	require.NoError(t, err)
	require.Contains(t, string(source), `Logger.Error("`+comet.WALFailure+`"`)
}
