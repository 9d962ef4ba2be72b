package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/cli"
	"example.org/changeover/x/changeover/types"
)

// dawdler never finishes a block that has a transaction.
type dawdler struct{ abci.Application }

func (d dawdler) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if slices.ContainsFunc(req.Txs, isPaid) {
		select {}
	}
	return d.Application.FinalizeBlock(ctx, req)
}

// annotator adds an event to every payment, which no header can refute.
type annotator struct{ abci.Application }

func (b annotator) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := b.Application.FinalizeBlock(ctx, req)
	for i, result := range res.GetTxResults() {
		if isPaid(req.Txs[i]) { // a lease can be in an earlier block, which is not rolled back
			result.Events = append(slices.Clip(result.Events), abci.Event{Type: "made", Attributes: []abci.EventAttribute{{Key: "up", Value: "yes", Index: true}}})
		}
	}
	return res, err
}

func init() {
	daemons["abstainer"] = nodehooks.Hooks{WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return abstainer{s} }}
	daemons["annotator"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return annotator{app} }}
	daemons["dawdler"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return dawdler{app} }}
}

func TestAWrongExecutionsResultsAreNotServedAfterAHardRollback(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, victim := nodes[0], nodes[1]
		victim.kind, victim.config.StateSync.RPCServers = "embellisher", nil
		start(nodes...)
		victim.awaitReady(1)
		validator.submit(payment(t, 1))
		savedAt := validator.awaitSaved(payment(t, 1))
		victim.requireStopsAsWrong("run rollback")

		victim.kind = "dawdler"
		said, err := victim.command("rollback", "--hard")
		require.NoError(t, err, said)
		start(victim)
		victim.await("store the block again", func() bool {
			_, err := victim.Block(t.Context(), &savedAt)
			return err == nil
		})
		_, err = victim.BlockResults(t.Context(), &savedAt)
		require.ErrorContains(t, err, "could not find results")
	})
}

func TestAWrongExecutionsResultsAreNotServedAfterAStockBinarysRollback(t *testing.T) {
	t.Parallel()
	for kind, discards := range map[string]bool{"annotator": false, "embellisher": true} {
		t.Run(kind, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			validator, victim, tx := nodes[0], nodes[1], payment(t, 1)
			require.NoError(t, os.WriteFile(victim.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
			victim.kind, victim.config.StateSync.RPCServers, victim.config.Storage.DiscardABCIResponses = kind, nil, discards
			start(nodes...)
			victim.awaitReady(1)
			validator.submit(tx)
			truth := validator.awaitResult(tx)
			last := truth.Height
			if kind == "annotator" {
				victim.awaitReady(truth.Height + 2)
				require.NotEqual(t, truth.TxResult, victim.awaitResult(tx).TxResult)
				count, err := victim.countTxs("made.up='yes'")
				require.NoError(t, err)
				require.Equal(t, 1, count)
				last = victim.stopAndTellHeight()
			} else {
				victim.requireStopsAsWrong("run rollback")
			}

			victim.kind = stockDaemon
			for said := ""; !strings.Contains(said, fmt.Sprintf("to height %d ", truth.Height-1)); {
				var err error
				said, err = victim.command("rollback", "--hard")
				require.NoError(t, err, said)
			}
			start(victim)
			victim.await("go past the block", func() bool {
				status, err := victim.Status(t.Context())
				return err == nil && status.SyncInfo.LatestBlockHeight > last+2
			})
			victim.awaitResult(tx)
			victim.stop()

			victim.kind = "honest"
			start(victim)
			victim.awaitReady(last + 4)
			if discards { // so nothing that a fast node reads has the true result
				_, err := victim.Tx(t.Context(), tx.Hash(), false)
				require.ErrorContains(t, err, "the results of earlier ones are pruned")
				_, err = victim.BlockResults(t.Context(), &truth.Height)
				require.ErrorContains(t, err, "could not find results")
				return
			}
			require.Equal(t, truth.TxResult, victim.awaitResult(tx).TxResult)
			count, err := victim.countTxs("made.up='yes'")
			require.NoError(t, err)
			require.Zero(t, count)
		})
	}
}

const unprunedIAVL = "pruning = 'nothing'\n[changeover]\nstore = 'iavl'\nswarm-port = 0\n"

func TestAHardRollbackThatTheStoreWouldRefuseRemovesNothing(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(validator)
	validator.awaitReady(3)
	height := validator.stopAndTellHeight()
	said, err := validator.command("convert-store")
	require.NoError(t, err, said)

	// The first may only remove a block that was never executed.
	for err == nil {
		said, err = validator.command("rollback", "--hard")
	}
	require.Contains(t, said, "nothing was rolled back")
	start(validator)
	validator.awaitReady(height + 2)
	require.Empty(t, validator.logLines("damaged"))
}

// diesInRollback is an application of which only the store is looked at. That is at a height, and the process ends as it is to go back.
type diesInRollback struct {
	servertypes.Application
	store dyingStore
}

type dyingStore struct {
	storetypes.CommitMultiStore
	height int64
}

func (a diesInRollback) CommitMultiStore() storetypes.CommitMultiStore { return a.store }
func (s dyingStore) LastCommitID() storetypes.CommitID                 { return storetypes.CommitID{Version: s.height} }
func (dyingStore) RollbackToVersion(int64) error                       { return errors.New("killed") }

func TestAHardRollbackThatIsKilledBeforeTheStoreMovesCostsNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		store  node.StoreKind
		second bool
	}{"iavl": {node.StockStore, false}, "chunked": {node.ChunkedStore, false}, "the second in a row": {node.StockStore, true}} {
		t.Run(name, func(t *testing.T) {
			p := newNetwork(t, 1, 0)[0]
			p.useStore(c.store)
			start(p)
			p.awaitReady(4)
			height := p.stopAndTellHeight()
			if c.second {
				require.NoError(t, os.WriteFile(p.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
				said, err := p.command("rollback", "--hard")
				require.NoError(t, err, said)
				height--
			}

			rollback := server.NewRollbackCmd(nil, p.config.RootDir)
			cli.GuardRollback(rollback, cosmos.Creator(func(_ log.Logger, db dbm.DB, _ servertypes.AppOptions) servertypes.Application {
				require.NoError(t, db.Close())
				return diesInRollback{store: dyingStore{height: height}}
			}))
			settings := server.NewDefaultContext()
			settings.Config = p.config
			rollback.SetArgs([]string{"--hard"})
			require.ErrorContains(t, rollback.ExecuteContext(context.WithValue(t.Context(), server.ServerContextKey, settings)), "killed")

			start(p)
			p.awaitReady(height + 2)
			require.Empty(t, p.logLines("different moments"))
		})
	}
}

// Whoever is told that it failed will try again, and lose a block each time.
func TestAHardRollbackSucceedsWithAStoreThatIsLowerAlready(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	validator.config.Consensus.TimeoutCommit *= 6
	require.NoError(t, os.WriteFile(victim.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(nodes...)
	victim.awaitReady(2)
	restored, store, backup := victim.stopAndTellHeight(), victim.path("data", "application.db"), victim.path("backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(store)))
	start(victim)
	victim.awaitReady(restored + 4)
	height := victim.stopAndTellHeight()
	require.NoError(t, errors.Join(os.RemoveAll(store), os.Rename(backup, store)))

	said, err := victim.command("rollback", "--hard")
	require.NoError(t, err, said)
	start(victim)
	victim.awaitReady(height)
	require.Empty(t, victim.logLines("damaged"))
}

func TestAHardRollbackKeepsASignedBlockOfWhichNoCopyIsLeft(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	validator.config.Consensus.TimeoutCommit = 2 * time.Second // so that it stops between two heights
	start(validator)
	validator.awaitReady(2)
	height := validator.stopAndTellHeight()
	require.NoError(t, os.RemoveAll(validator.path("config", "prevoted")))

	said, err := validator.command("rollback", "--hard")
	require.NoError(t, err, said)
	kept, _ := filepath.Glob(validator.path("config", "prevoted", "*-block-*"))
	require.Len(t, kept, 1, said)
	validator.config.Consensus.TimeoutCommit = 50 * time.Millisecond
	start(validator)
	validator.awaitReady(height + 2)
}

func TestAHardRollbackMendsACopyOfTheSignedBlockThatWasCutShort(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	validator.config.Consensus.TimeoutCommit = 2 * time.Second // so that it stops between two heights
	start(validator)
	validator.awaitReady(2)
	kept, _ := filepath.Glob(validator.path("config", "prevoted", fmt.Sprint(validator.stopAndTellHeight(), "-block-*")))
	require.Len(t, kept, 1)
	whole, err := os.ReadFile(kept[0])
	require.NoError(t, err)
	require.NoError(t, os.Truncate(kept[0], 100))

	said, err := validator.command("rollback", "--hard")
	require.NoError(t, err, said)
	left, _ := os.ReadFile(kept[0])
	require.Equal(t, len(whole), len(left), "no whole copy of the block is left")
}

func TestAHardRollbackGoesOnThoughTheLastBlocksValidatorsAreDamaged(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	validator.config.Consensus.TimeoutCommit = 2 * time.Second // so that it stops between two heights
	start(validator)
	validator.awaitReady(3)
	height := validator.stopAndTellHeight()
	states, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "state", Config: validator.config})
	require.NoError(t, err)
	require.NoError(t, states.SetSync(fmt.Append(nil, "validatorsKey:", height), []byte("junk")))
	require.NoError(t, states.Close())

	said, err := validator.command("rollback", "--hard")
	require.NoError(t, err, said)
}

// The next set never signed that block, so it has nothing from which to make it again.
func TestAHardRollbackOfTheOldSetsLastBlockDoesNotEndTheChain(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	old, next, peer := nodes[0], nodes[1], nodes[2]
	beginWithAPlan(t, nodes, 1, []types.ListedValidator{next.listing(1)}, types.Rules{})
	old.config.Consensus.TimeoutCommit, next.kind = 300*time.Millisecond, "abstainer"
	start(old, next)
	var last int64
	next.await("commit the old set's last block", func() bool {
		if last == 0 {
			last = old.changeoverStatus().Changeover.HandoffHeight
		}
		return last > 0 && next.status().Height == last
	})
	old.kill()
	next.stop()

	next.kind = "honest"
	said, err := next.command("rollback", "--hard")
	require.NoError(t, err, said)
	require.Contains(t, said, fmt.Sprintf("to height %d ", last-1))
	start(next, peer) // block sync does not end without one
	next.await("go on", func() bool { return next.status().Height > last+2 })
}

// abstainer signs no precommit.
type abstainer struct{ cmttypes.PrivValidator }

func (a abstainer) SignVote(chainID string, vote *cmtproto.Vote) error {
	if vote.Type == cmtproto.PrecommitType {
		return errors.New("it abstains")
	}
	return a.PrivValidator.SignVote(chainID, vote)
}
