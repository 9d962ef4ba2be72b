package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/internal/testing/testsigner"
	"example.org/changeover/node"
	"example.org/changeover/node/nodetest"
	"example.org/changeover/x/changeover/types"
)

// These seeds are standard nodes on stock IAVL, and fast ones on the chunked store. A slow test draws more.
func TestAChainOutlivesLossesOfPowerAtRandomWrites(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 3} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { losePowerFourTimes(t, seed) })
	}
}

// losePowerFourTimes takes a chain through a handoff, under load. All its nodes lose power together: amid their writes, between
// a height's votes, at the old set's last block, and amid their writes again. The seed fixes what is drawn, but not how processes interleave.
func losePowerFourTimes(t *testing.T, seed uint64) {
	s := newSite(t, seed)
	s.powerOn(s.old...)
	s.awaitProgress()
	s.losePowerAmidWrites()
	s.losePower("between its votes", s.random.IntN(4), func(p *process, name string, _ int64) bool {
		const prevoted = 2
		return strings.HasPrefix(name, "data/cs.wal/") && s.signState(p).Step == prevoted
	})

	s.powerOn(s.new...)
	last := s.awaitLastBlock()
	s.losePower(fmt.Sprint("at L = ", last), s.random.IntN(30), func(*process, string, int64) bool {
		return slices.ContainsFunc(s.old, func(p *process) bool { return s.signState(p).Height >= last })
	})
	s.losePowerAmidWrites()
	for _, p := range s.new {
		p.awaitSignature(s.old[0])
	}
	s.requireAllThatWasSaved()
}

// A site is a chain whose nodes all hang on one supply of power, and what its clients have been told.
type site struct {
	t                 *testing.T
	random            *rand.Rand
	fast              bool
	old, new, running []*process
	disks             map[*process]*volatileDisk
	signStates        map[*process]string // paths
	startSigner       map[*process]func() // if it is remote

	mutex     sync.Mutex
	blocks    map[int64]string // the hash that was first given for each height
	saved     map[string]int64 // the height that was given for each payment, by its hash
	sequences [siteWallets]atomic.Uint64
}

const siteWallets = 40

func newSite(t *testing.T, seed uint64) *site {
	s := &site{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), fast: seed%2 == 1,
		disks: map[*process]*volatileDisk{}, signStates: map[*process]string{}, startSigner: map[*process]func(){},
		blocks: map[int64]string{}, saved: map[string]int64{},
	}
	store, old := []node.StoreKind{node.StockStore, node.ChunkedStore}[seed/2%2], 2+int(seed/4%3)
	remote := seed/12%3 == 2
	nodes := newNetwork(t, old, 2)
	s.old, s.new = nodes[:old], nodes[old:]
	t.Logf("%d validators hand over to %d, on the %s store; fast: %t; remote signers: %t", len(s.old), len(s.new), store, s.fast, remote)
	settings, err := toml.Marshal(table{"changeover": table{"store": store, "swarm-port": 0, "fast": nodetest.FastSwitches(s.fast)}})
	require.NoError(t, err)
	for _, p := range nodes {
		require.NoError(t, os.WriteFile(p.path("config", "app.toml"), settings, 0o600))
		p.config.Consensus.TimeoutCommit, p.config.Consensus.TimeoutPropose = 400*time.Millisecond, 2*time.Second
		s.disks[p], s.signStates[p] = newVolatileDisk(p), p.config.PrivValidatorStateFile()
		if remote {
			s.signRemotely(p)
		}
	}
	s.planHandoff()

	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for wallet := range siteWallets {
		clients.Go(func() { s.pay(wallet, s.old[wallet%old], rand.New(rand.NewPCG(seed, uint64(1+wallet)))) })
	}
	for _, p := range nodes {
		clients.Go(func() { s.follow(p) })
	}
	return s
}

// signRemotely gives the node's key to CometBFT's own remote signer. That never dials again once its node has died,
// so each start of the node has a fresh one, on the same sign state.
func (s *site) signRemotely(p *process) {
	genesis, err := genutiltypes.AppGenesisFromFile(p.config.GenesisFile())
	require.NoError(s.t, err)
	address := testport.Reserve(s.t)
	p.config.PrivValidatorListenAddr, s.signStates[p] = "tcp://"+address, filepath.Join(s.t.TempDir(), "state.json")
	key, stop := privval.LoadFilePVEmptyState(p.config.PrivValidatorKeyFile(), s.signStates[p]), func() error { return nil }
	s.startSigner[p] = func() {
		_ = stop()
		dialer := privval.NewSignerDialerEndpoint(cmtlog.NewNopLogger(), privval.DialTCPFn(address, time.Minute, ed25519.GenPrivKey()),
			privval.SignerDialerEndpointConnRetries(1200), privval.SignerDialerEndpointTimeoutReadWrite(time.Minute))
		server := testsigner.NewServer(dialer, genesis.ChainID, key)
		require.NoError(s.t, server.Start())
		stop = server.Stop
	}
	s.t.Cleanup(func() {
		p.kill()
		_ = stop()
	})
}

// planHandoff begins the chain with an approved plan, which is carried out once the new validators run.
func (s *site) planHandoff() {
	var terms types.ListTerms
	var seated types.ActiveSet
	for _, p := range s.new {
		terms.Validators = append(terms.Validators, p.listing(1))
	}
	for _, p := range s.old {
		seated.Validators = append(seated.Validators, types.Validator{PubKey: p.listing(0).PubKey, Power: 100})
	}
	plan, err := types.NewPlan(&terms, types.Rules{}.WithDefaults())
	require.NoError(s.t, err)
	genesis, err := genutiltypes.AppGenesisFromFile(s.old[0].config.GenesisFile())
	require.NoError(s.t, err)
	var state map[string]json.RawMessage
	require.NoError(s.t, json.Unmarshal(genesis.AppState, &state))
	state[types.ModuleName] = larkspur.Encoding().Codec.MustMarshalJSON(&types.GenesisState{
		Changeovers: []types.Changeover{{Id: 1, Plan: plan, Phase: types.PhasePlanned, PeakTime: genesis.GenesisTime}}, ActiveSet: seated,
	})
	genesis.AppState, err = json.Marshal(state)
	require.NoError(s.t, err)
	for p := range s.disks {
		require.NoError(s.t, genesis.SaveAs(p.config.GenesisFile()))
	}
}

func (s *site) powerOn(nodes ...*process) {
	start(nodes...)
	for _, p := range nodes {
		if startSigner := s.startSigner[p]; startSigner != nil {
			startSigner()
		}
	}
	s.running = append(s.running, nodes...)
}

// pay sends one payment after another. They are so large that a block's writes span many pages, and several of IAVL's batches.
func (s *site) pay(wallet int, entry *process, random *rand.Rand) {
	ctx, account := s.t.Context(), uint64(1+wallet)
	for ctx.Err() == nil {
		messages := make([]sdk.Msg, 1+random.IntN(12))
		for i := range messages {
			details := make([]byte, 512)
			for j := range details {
				details[j] = byte(random.Uint32())
			}
			messages[i] = &records.MsgPay{
				Sender: people.Address(account).String(), Recipient: people.Address(0).String(), Amount: sdk.NewInt64Coin(larkspur.Denom, 1), Details: details,
			}
		}
		s.send(ctx, entry, larkspurtest.Tx(s.t, people, account, s.sequences[wallet].Load(), messages...))
		s.sequences[wallet].Add(1)
	}
}

// send returns once the payment is saved. It never repeats one that has had code 0, since that is a promise.
func (s *site) send(ctx context.Context, entry *process, tx cmttypes.Tx) {
	for turn, promised := 0, false; ctx.Err() == nil; turn++ {
		if turn%5 == 0 && !promised {
			res, err := entry.BroadcastTxSync(ctx, tx)
			promised = err == nil && res.Code == 0
		}
		time.Sleep(200 * time.Millisecond)
		if res, err := entry.Tx(ctx, tx.Hash(), false); err == nil {
			if res.TxResult.Code != 0 {
				s.t.Errorf("%s says that a good payment failed at height %d: %s", entry.rpc, res.Height, res.TxResult.Log)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.saved[string(tx.Hash())] = res.Height
			return
		}
	}
}

// follow notes each block that the node says it has.
func (s *site) follow(p *process) {
	var tip int64
	for ctx := s.t.Context(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if res, err := p.BlockchainInfo(ctx, tip, 0); err == nil {
			for _, meta := range res.BlockMetas {
				tip = max(tip, meta.Header.Height)
				s.noteBlock(p, meta.Header.Height, meta.BlockID.Hash.String())
			}
		}
	}
}

func (s *site) noteBlock(p *process, height int64, hash string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if first, known := s.blocks[height]; known && first != hash {
		s.t.Errorf("height %d has two blocks: %s, and at %s %s", height, first, p.rpc, hash)
	}
	s.blocks[height] = hash
}

func (s *site) signState(p *process) (state privval.FilePVLastSignState) {
	content, _ := os.ReadFile(s.signStates[p])
	_ = cmtjson.Unmarshal(content, &state)
	return state
}

// awaitLastBlock returns L as soon as the block before it has been executed.
func (s *site) awaitLastBlock() int64 {
	witness := s.old[0]
	height := witness.status().Height
	witness.await("swap the sets", func() bool {
		res, err := witness.BlockResults(s.t.Context(), &height)
		if err == nil {
			height++
		}
		return err == nil && len(res.ValidatorUpdates) > 0
	})
	return height
}

func (s *site) losePowerAmidWrites() {
	choices := [][]string{{"blockstore.db"}, {"state.db"}, {"application.db", "chunked.db"}, {"application.db", "chunked.db"}, {"cs.wal"}, {"archive.db"}, {"index.db"}, {""}}
	files := choices[s.random.IntN(len(choices))]
	// Most can go wrong while several pages wait for a sync. Some files never have that many.
	least, choosyUntil := []int64{0, 1, diskPage, diskPage}[s.random.IntN(4)], time.Now().Add(3*time.Second)
	s.losePower(fmt.Sprintf("amid writes to %q", files), s.random.IntN(6), func(_ *process, name string, unsynced int64) bool {
		return slices.ContainsFunc(files, func(file string) bool { return strings.Contains(name, file) }) && (unsynced >= least || time.Now().After(choosyUntil))
	})
}

// losePower lets each node make so many of the writes and syncs that count, and kills it before the next. One that does not get so far
// within a moment of the first is killed wherever it is. Then the power comes back, and the chain must go on.
func (s *site) losePower(when string, spared int, counts func(p *process, name string, unsynced int64) bool) {
	for _, p := range s.running {
		left := spared
		s.disks[p].dieBefore(func(name string, unsynced int64) bool {
			if counts(p, name, unsynced) {
				left--
			}
			return left < 0
		})
	}
	alive := func(p *process) bool { return !s.disks[p].hasDied() }
	s.running[0].await("lose power "+when, func() bool { return slices.ContainsFunc(s.running, func(p *process) bool { return !alive(p) }) })
	for grace := time.Now().Add(time.Second / 2); time.Now().Before(grace) && slices.ContainsFunc(s.running, alive); {
		time.Sleep(10 * time.Millisecond)
	}
	for _, p := range s.running {
		_ = p.cmd.Process.Kill()
	}

	// Disks of one make fail alike, and that leaves no sound node to mend the rest.
	tears := []tear{tearZeros, tearZeros, tearShort, tearAll, tearNothing, tearHole, tearHole, tearHole}
	usual := tears[s.random.IntN(len(tears))]
	draw := func() tear {
		if other := tears[s.random.IntN(len(tears))]; s.random.IntN(5) == 0 {
			return other
		}
		return usual
	}
	s.t.Logf("The power fails %s, after %d calls", when, spared)
	for _, p := range s.running {
		p.kill()
		signed := s.signState(p)
		torn := s.disks[p].losePower(s.t, rand.New(rand.NewPCG(s.random.Uint64(), 0)), draw)
		s.t.Logf("%s had signed %d/%d/%d\n\t%s", p.rpc, signed.Height, signed.Round, signed.Step, strings.Join(torn, "\n\t"))
	}
	began, dark := time.Now(), s.running
	s.running = nil
	s.powerOn(dark...)
	s.awaitProgress()
	s.t.Log("Every wallet has paid again after", time.Since(began).Round(time.Millisecond))
}

// awaitProgress waits until each wallet has had a payment saved that it signs from now on, and every node has that block.
func (s *site) awaitProgress() {
	var goals [siteWallets]uint64
	for wallet := range goals {
		goals[wallet] = s.sequences[wallet].Load() + 2
	}
	for wallet, goal := range goals {
		s.old[wallet%len(s.old)].await(fmt.Sprintf("save the payments of wallet %d", wallet), func() bool {
			for _, p := range s.running {
				require.Empty(s.t, p.exited, "%s exited", p.rpc)
			}
			return s.sequences[wallet].Load() >= goal
		})
	}
	tip := s.old[0].status().Height
	for _, p := range s.running {
		p.awaitReady(tip)
	}
}

// requireAllThatWasSaved holds every node to what any has said. None prunes, so each must have every block and payment.
func (s *site) requireAllThatWasSaved() {
	s.mutex.Lock()
	saved, tip := maps.Clone(s.saved), slices.Max(slices.Collect(maps.Keys(s.blocks)))
	s.mutex.Unlock()
	tip = max(tip, slices.Max(slices.Collect(maps.Values(saved))))
	for _, p := range s.running {
		missing := maps.Clone(saved)
		for height := int64(1); height <= tip; height++ {
			var block *cmttypes.Block
			p.await(fmt.Sprint("serve block ", height), func() bool {
				if res, err := p.Block(s.t.Context(), &height); err == nil {
					block = res.Block
				}
				return block != nil
			})
			s.noteBlock(p, height, block.Hash().String())
			require.Empty(s.t, block.Evidence.Evidence, "a validator has signed twice")
			var sample cmttypes.Tx // a block is indexed as a whole
			for _, tx := range block.Txs {
				if hash := string(tx.Hash()); missing[hash] == height {
					delete(missing, hash)
					sample = tx
				}
			}
			if sample != nil {
				require.Equal(s.t, height, p.awaitSaved(sample), "the height that %s gives for a payment", p.rpc)
			}
		}
		require.Empty(s.t, slices.Sorted(maps.Values(missing)), "the heights of saved payments that are not in the blocks of %s", p.rpc)
	}
}

// A file that is synced, but whose folder is not, may be gone after a loss of power, or be the one that it replaced.
func TestWhatIsSyncedHasItsNameSyncedToo(t *testing.T) {
	onBothStores(t, func(t *testing.T, store node.StoreKind) {
		validator := newNetwork(t, 1, 0)[0]
		validator.useStore(store)
		disk, unsafe, hasSigned := newVolatileDisk(validator), map[string]bool{}, false
		disk.dieBefore(func(name string, unsynced int64) bool {
			var relied []string
			switch base := filepath.Base(name); {
			case base == "last_signatures.json.new":
				hasSigned, relied = true, []string{"data/cs.wal/wal", "data/priv_validator_state.json"} // the vote has yet to be sent
			case unsynced == 0:
			case base == "wal" && hasSigned: // it has been, and the next is not signed yet
				relied, _ = fs.Glob(os.DirFS(disk.home), "config/prevoted/*")
				relied = append(relied, name, "data/priv_validator_state.json", "config/last_signatures.json")
			case strings.HasPrefix(name, "data/snapshots/"): // the SDK opens their list by itself, and a start drops them if that is damaged
			case filepath.Ext(base) == ".log", filepath.Ext(base) == ".ldb":
				relied = []string{name}
			}
			for _, name := range relied {
				if !disk.nameIsSynced(name) {
					unsafe[name] = true
				}
			}
			return false
		})
		for _, height := range []int64{5, 10} { // at the second start, journals become tables
			start(validator)
			validator.awaitReady(height)
			validator.stop()
		}
		disk.dieBefore(nil)
		require.True(t, hasSigned)
		require.Empty(t, unsafe)
	})
}
