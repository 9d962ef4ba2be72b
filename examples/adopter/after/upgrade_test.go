package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/testutil/sims"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"adopter/app"

	"example.org/changeover/node/nodetest"
	"example.org/changeover/store"
)

const upgradeHeight = 3

var validator = cmttypes.NewValidator(ed25519.GenPrivKeyFromSecret(nil).PubKey(), 1)

func execute(a *app.App, height int64) ([]byte, error) {
	result, err := a.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(1e9+height, 0), ProposerAddress: validator.Address})
	return result.GetAppHash(), err
}

func commit(t *testing.T, a *app.App, height int64) []byte {
	executed, err := execute(a, height)
	require.NoError(t, err)
	_, err = a.Commit()
	require.NoError(t, err)
	require.Equal(t, executed, a.LastCommitID().Hash)
	return executed
}

// runUntilTheUpgrade runs the stock chain until it halts.
func runUntilTheUpgrade(t *testing.T, env app.Environment) {
	stock := app.New(env, app.ModuleAccounts)
	require.NoError(t, stock.LoadLatestVersion())
	genesis, err := sims.GenesisStateWithValSet(stock.Codec, stock.Basics.DefaultGenesis(stock.Codec), cmttypes.NewValidatorSet([]*cmttypes.Validator{validator}),
		[]authtypes.GenesisAccount{authtypes.NewBaseAccountWithAddress(sdk.AccAddress(validator.Address))})
	require.NoError(t, err)
	encoded, err := json.Marshal(genesis)
	require.NoError(t, err)
	_, err = stock.InitChain(&abci.RequestInitChain{AppStateBytes: encoded, ConsensusParams: sims.DefaultConsensusParams})
	require.NoError(t, err)
	commit(t, stock, 1)
	plan := upgradetypes.Plan{Name: "changeover", Height: upgradeHeight}
	require.NoError(t, stock.Upgrade.ScheduleUpgrade(stock.NewUncachedContext(false, cmtproto.Header{}), plan))
	commit(t, stock, 2)
	_, err = execute(stock, upgradeHeight)
	require.ErrorContains(t, err, "NEEDED")
}

// resume starts the new release on whatever it finds, and goes on to the block after the upgrade.
// It returns the app hashes that CometBFT would be given, from the upgrade's on.
func resume(t *testing.T, env app.Environment) (hashes [][]byte) {
	a, err := open(env)
	require.NoError(t, err)
	if a.LastBlockHeight() >= upgradeHeight {
		hashes = append(hashes, a.LastCommitID().Hash)
	}
	for a.LastBlockHeight() <= upgradeHeight {
		hashes = append(hashes, commit(t, a, a.LastBlockHeight()+1))
	}
	return hashes
}

// filmedDB keeps what a kill after each write would leave.
type filmedDB struct {
	dbm.DB
	frames []dbm.DB
}

type filmedBatch struct {
	dbm.Batch
	db *filmedDB
}

func (f *filmedDB) NewBatch() dbm.Batch            { return filmedBatch{f.DB.NewBatch(), f} }
func (f *filmedDB) NewBatchWithSize(int) dbm.Batch { return f.NewBatch() }
func (b filmedBatch) WriteSync() error             { return b.Write() }

func (b filmedBatch) Write() error {
	err := b.Batch.Write()
	b.db.frames = append(b.db.frames, clone(b.db.DB))
	return err
}

func clone(db dbm.DB) dbm.DB {
	copied := dbm.NewMemDB()
	entries, _ := db.Iterator(nil, nil)
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		_ = copied.Set(entries.Key(), entries.Value())
	}
	return copied
}

func TestAKillAfterAnyWriteOfTheUpgradeIsSurvivedOnStockIAVL(t *testing.T) {
	env := environment(t)
	env.Options = append(env.Options, baseapp.SetIAVLSyncPruning(true)) // or each store starts a goroutine that never ends
	runUntilTheUpgrade(t, env)
	film := &filmedDB{DB: env.DB}
	env.DB = film
	a, err := open(env)
	require.NoError(t, err)
	want := [][]byte{commit(t, a, upgradeHeight)}
	frames := film.frames
	want = append(want, commit(t, a, upgradeHeight+1))

	fatal := 0
	for _, frame := range frames {
		env.DB = clone(frame)
		unaided, err := open(env)
		require.NoError(t, err)
		if unaided.LastBlockHeight() < upgradeHeight {
			if hash, err := execute(unaided, upgradeHeight); err != nil || !bytes.Equal(hash, want[0]) {
				fatal++
			}
		}

		env.DB = frame
		_, err = nodetest.DropUnfinishedStores(frame) // as the node does
		require.NoError(t, err)
		require.Equal(t, want, resume(t, env))
	}
	t.Logf("without the node's help, %d of %d kills are fatal", fatal, len(frames))
	require.Positive(t, fatal, "the SDK no longer needs that help")
}

// Our store commits a block by appending one record to its log, so a kill leaves some part of that.
func TestAKillDuringTheUpgradeIsSurvivedOnOurStore(t *testing.T) {
	env, dir := environment(t), t.TempDir()
	withStore := func(dir string, run func(app.Environment)) {
		chunked, err := store.Open(dir, dbm.NewMemDB())
		require.NoError(t, err)
		env.DB = chunked
		env.Options = []func(*baseapp.BaseApp){store.Option(env.DB)}
		run(env)
		require.NoError(t, chunked.Close())
	}
	copyOf := func(dir string) string {
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
		return copied
	}
	lastLog := func(dir string) (path string, size int64) {
		logs, _ := filepath.Glob(filepath.Join(dir, "log-*"))
		info, err := os.Stat(logs[len(logs)-1])
		require.NoError(t, err)
		return logs[len(logs)-1], info.Size()
	}

	withStore(dir, func(env app.Environment) { runUntilTheUpgrade(t, env) })
	var killed string
	var before, after int64
	var want [][]byte
	withStore(dir, func(env app.Environment) {
		a, err := open(env)
		require.NoError(t, err)
		_, before = lastLog(dir)
		want = append(want, commit(t, a, upgradeHeight))
		_, after = lastLog(dir)
		killed = copyOf(dir)
		want = append(want, commit(t, a, upgradeHeight+1))
	})
	require.Greater(t, after, before)

	for _, size := range []int64{before, before + 1, (before + after) / 2, after - 1, after} {
		dir := copyOf(killed)
		log, _ := lastLog(dir)
		require.NoError(t, os.Truncate(log, size))
		withStore(dir, func(env app.Environment) { require.Equal(t, want, resume(t, env)) })
	}
}
