package archive

import (
	"flag"
	"syscall"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb"

	"example.org/changeover/internal/testing/testswitch"
)

const benchValidators = 180

var benchBlocks = flag.Int("blocks", 4000, "the length of the history in the archive's benchmarks")

func levelDB(b *testing.B) (db *dbm.GoLevelDB, bytesOnDisk func() float64) {
	db = must(dbm.NewGoLevelDB("archive", b.TempDir()))
	b.Cleanup(func() { db.Close() })
	// The folder's size would count files that compaction has not yet deleted.
	return db, func() float64 {
		require.NoError(b, db.Compact(nil, nil))
		var stats leveldb.DBStats
		require.NoError(b, db.DB().Stats(&stats))
		return float64(stats.LevelSizes.Sum())
	}
}

func benchHistory() *history {
	h := newHistory(benchValidators)
	h.realSignatures = 1
	return h
}

// BenchmarkLayout weighs a history in LevelDB, with the set changing every thirty blocks.
func BenchmarkLayout(b *testing.B) {
	signedHeader := func(block *lightBlock) []byte {
		return must((&cmt.SignedHeader{Header: block.header, Commit: block.commit}).ToProto().Marshal())
	}
	compressor := must(zstd.NewWriter(nil))
	setsOnce := func(encode func(*lightBlock) []byte) func(*change, *lightBlock) {
		return func(c *change, block *lightBlock) {
			c.set(blockTable.key(encodeHeight(block.header.Height)), encode(block))
			c.putSet(block.signers, block.header.Height)
		}
	}
	packed := func(block *lightBlock) []byte { return must(block.pack().Marshal()) }
	for _, layout := range []struct {
		name string
		put  func(*change, *lightBlock)
	}{
		{"whole light blocks", func(c *change, block *lightBlock) {
			whole := cmt.LightBlock{SignedHeader: &cmt.SignedHeader{Header: block.header, Commit: block.commit}, ValidatorSet: block.validatorSet()}
			c.write(blockTable.key(encodeHeight(block.header.Height)), must(whole.ToProto()))
		}},
		{"sets once", setsOnce(signedHeader)},
		{"sets once, zstd", setsOnce(func(block *lightBlock) []byte { return compressor.EncodeAll(signedHeader(block), nil) })},
		{"packed", (*change).putBlock},
		{"packed, zstd", setsOnce(func(block *lightBlock) []byte { return compressor.EncodeAll(packed(block), nil) })},
		{"packed, no priorities", setsOnce(func(block *lightBlock) []byte {
			block.priorities = nil
			return packed(block)
		})},
		{"packed, bare quorum", setsOnce(func(block *lightBlock) []byte { return packed(bareQuorum(*block)) })},
	} {
		b.Run(layout.name, func(b *testing.B) {
			db, bytesOnDisk := levelDB(b)
			s, h := must(openStore(db)), benchHistory()
			for range *benchBlocks {
				require.NoError(b, s.apply(func(c *change) { layout.put(c, h.next()) }))
			}
			b.ReportMetric(bytesOnDisk()/float64(*benchBlocks), "B/block")
		})
	}
}

func bareQuorum(block lightBlock) *lightBlock {
	block.commit = &cmt.Commit{BlockID: block.commit.BlockID, Signatures: append([]cmt.CommitSig(nil), block.commit.Signatures...)}
	needed := block.validatorSet().TotalVotingPower() * 2 / 3
	for i, validator := range block.signers.validators {
		if needed < 0 {
			block.commit.Signatures[i] = cmt.NewCommitSigAbsent()
		}
		needed -= validator.VotingPower
	}
	return &block
}

func BenchmarkVerify(b *testing.B) {
	h := newHistory(benchValidators)
	block, child := h.next(), h.next().header
	packed := block.pack()
	unpack := func() *lightBlock {
		return must(packed.unpack(func([]byte) (*storedSet, error) { return block.signers, nil }))
	}
	b.Run("by the child's hashes", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, unpack().verifyParent(child))
		}
	})
	b.Run("by every signature", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, unpack().verifyAlone(child.LastBlockID.Hash))
		}
	})
}

// BenchmarkFill fills an archive in from four peers in this process, over encrypted connections at
// CometBFT's default rate and at one that is no limit. CPU time counts both ends.
func BenchmarkFill(b *testing.B) {
	sourceDB, _ := levelDB(b)
	source, h := must(openStore(sourceDB)), benchHistory()
	for height := 1; height <= *benchBlocks; height++ {
		if height == *benchBlocks {
			h.realSignatures = benchValidators
		}
		require.NoError(b, source.apply(func(c *change) { c.putBlock(h.next()) }))
	}
	for name, rate := range map[string]int64{"5 MB/s a peer": cmtcfg.DefaultP2PConfig().RecvRate, "unlimited": 1 << 30} {
		b.Run(name, func(b *testing.B) {
			db, bytesOnDisk := levelDB(b)
			joiner := restoredArchive(b, db, h)
			began, cpuBefore := time.Now(), cpuSeconds()
			connect(b, rate, joiner, sourceDB, 4)
			for !joiner.Extent().BlocksComplete {
				time.Sleep(10 * time.Millisecond)
			}
			blocks := float64(*benchBlocks)
			b.ReportMetric(blocks/time.Since(began).Seconds(), "blocks/s")
			b.ReportMetric(1000*(cpuSeconds()-cpuBefore)/blocks, "CPU-ms/block")
			var stats leveldb.DBStats
			require.NoError(b, db.DB().Stats(&stats))
			b.ReportMetric(float64(stats.IOWrite)/blocks, "written-B/block")
			b.ReportMetric(bytesOnDisk()/blocks, "B/block")
		})
	}
}

// restoredArchive returns the archive of a node whose state is at the end of a history, if it is given one.
func restoredArchive(b *testing.B, db dbm.DB, h *history) *Archive {
	archive := must(Open(db, &chainApp{unbonding: 21 * 24 * time.Hour, committed: []chainState{{}}}, Config{}, log.NewNopLogger()))
	databases := archive.Databases(func(*cmtcfg.DBContext) (dbm.DB, error) { return dbm.NewMemDB(), nil })
	must(databases(&cmtcfg.DBContext{ID: "blockstore"}))
	must(databases(&cmtcfg.DBContext{ID: "state"}))
	if h != nil {
		require.NoError(b, archive.comet.states.Bootstrap(sm.State{
			InitialHeight: 1, LastBlockHeight: h.last.header.Height, LastBlockID: h.last.commit.BlockID, LastBlockTime: h.last.header.Time,
			LastValidators: h.set, Validators: h.set, NextValidators: h.set, ConsensusParams: *cmt.DefaultConsensusParams(),
		}))
	}
	return archive
}

func connect(b *testing.B, rate int64, joiner *Archive, sourceDB dbm.DB, sources int) {
	config := cmtcfg.DefaultP2PConfig()
	config.SendRate, config.RecvRate, config.FlushThrottleTimeout, config.AllowDuplicateIP = rate, rate, 10*time.Millisecond, true
	switches := p2p.MakeConnectedSwitches(config, 1+sources, func(i int, s *p2p.Switch) *p2p.Switch {
		archive := joiner
		if i > 0 {
			archive = restoredArchive(b, sourceDB, nil)
		}
		s.AddReactor(ReactorName, archive.Reactor())
		s.SetLogger(log.NewNopLogger())
		return s
	}, testswitch.Connect)
	for _, s := range switches {
		b.Cleanup(func() { require.NoError(b, s.Stop()) })
	}
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
