package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/spf13/cobra"
	"github.com/spf13/viper"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/lab/bench/internal/homes"
)

type catchUp struct {
	size
	mix
	limits
	dir    string
	blocks int
}

// made is a block as a joining node gets it.
type made struct{ changeset, appHash []byte }

func catchUpCommand() *cobra.Command {
	var b catchUp
	cmd := &cobra.Command{
		Use:   "catch-up",
		Short: "Execute blocks of signed payments, go back to the start, and time catching up by their changesets",
		RunE:  func(cmd *cobra.Command, _ []string) error { return b.run(cmd.Context()) },
	}
	b.size.bind(cmd.Flags(), 4)
	b.mix.bind(cmd.Flags(), 1500)
	b.limits.bind(cmd.Flags())
	cmd.Flags().StringVar(&b.dir, "dir", os.TempDir(), "where to keep the state while it runs")
	cmd.Flags().IntVar(&b.blocks, "blocks", 300, "to catch up by; each stands for a second")
	return cmd
}

func (b catchUp) run(ctx context.Context) (err error) {
	if done, err := b.runConfined(ctx); done {
		return err
	}
	dir, err := os.MkdirTemp(b.dir, "catch-up")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	dir = filepath.Join(dir, "store")
	payments := newTraffic(b.people(), b.mix)
	blocks, err := b.execute(ctx, dir, payments)
	if err != nil {
		return err
	}

	// The store is opened afresh, so that nothing of the execution is in its caches.
	debug.FreeOSMemory()
	late, err := multistore.Open(dir, tree.Options{})
	if err != nil {
		return err
	}
	defer late.Close()
	var transferred int
	began := time.Now()
	for _, block := range blocks {
		if err := errors.Join(late.DB().Apply(block.changeset, block.appHash), ctx.Err()); err != nil {
			return err
		}
		transferred += len(block.changeset)
	}
	took := time.Since(began)

	appHash := blocks[len(blocks)-1].appHash
	err = payments.verify(ctx, func(_ context.Context, name string, key []byte) ([]byte, *cmtcrypto.ProofOps, []byte, error) {
		answer, err := late.Query(&storetypes.RequestQuery{Path: "/" + name + "/key", Data: key, Height: late.LatestVersion(), Prove: true})
		return answer.Value, answer.ProofOps, appHash, err
	})
	if err != nil {
		return err
	}
	say("Checked    every block's app hash; %s", payments.verified())
	say("Caught up  %d blocks of %d KB in %.1f s: %.1f times real time", len(blocks), transferred/len(blocks)/1000, took.Seconds(), float64(len(blocks))/took.Seconds())
	return nil
}

// execute runs the real application, and leaves its store as it was after the first block.
func (b catchUp) execute(ctx context.Context, dir string, payments *traffic) (blocks []made, err error) {
	state, err := multistore.Open(dir, tree.Options{})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	began := time.Now()
	app, err := b.startChain(state)
	if err != nil {
		return nil, err
	}
	say("Generated  %g GB, %d leaves, in %.1f s on %d cores; %s on disk",
		b.gigabytes, b.people().Leaves(), time.Since(began).Seconds(), runtime.GOMAXPROCS(0), gigabytes(folderBytes(dir)))

	var executing time.Duration
	for range b.blocks {
		txs := signAll(payments, b.rate)
		began := time.Now()
		appHash, err := executeBlock(app, txs)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		executing += time.Since(began)
		changeset, err := state.DB().Changeset(app.LastBlockHeight())
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, made{bytes.Clone(changeset), appHash})
	}
	say("Executed   %d blocks of %d payments in %.1f s: %.1f times real time", b.blocks, b.rate, executing.Seconds(), float64(b.blocks)/executing.Seconds())
	return blocks, state.RollbackToVersion(1)
}

func (b catchUp) startChain(state *multistore.Store) (*larkspur.App, error) {
	genesis, err := larkspurtest.NewGenesis(b.people(), nil, homes.ValidatorKey(b.seed, 0).PubKey())
	if err != nil {
		return nil, err
	}
	app, err := larkspur.New(log.NewNopLogger(), state.Beside(dbm.NewMemDB()), viper.New(), baseapp.SetChainID(genesis.ChainID))
	if err != nil {
		return nil, err
	}
	request := &abci.RequestInitChain{ChainId: genesis.ChainID, AppStateBytes: genesis.AppState, InitialHeight: 1, ConsensusParams: new(genesis.Consensus.Params.ToProto())}
	if _, err := app.InitChain(request); err != nil {
		return nil, err
	}
	_, err = executeBlock(app, nil)
	return app, err
}

func signAll(payments *traffic, count int) [][]byte {
	txs := make([][]byte, count)
	var signers errgroup.Group
	signers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range txs {
		next := payments.next()
		signers.Go(func() error {
			txs[i] = next.sign(payments.people)
			return nil
		})
	}
	_ = signers.Wait() // none fails
	return txs
}

func executeBlock(app *larkspur.App, txs [][]byte) (appHash []byte, err error) {
	height := app.LastBlockHeight() + 1
	results, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(height, 0), Txs: txs})
	if err != nil {
		return nil, err
	}
	for _, result := range results.TxResults {
		if result.IsErr() {
			return nil, fmt.Errorf("a payment in block %d failed: %s", height, result.Log)
		}
	}
	_, err = app.Commit()
	return results.AppHash, err
}
