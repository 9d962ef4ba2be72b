package node_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/internal/nodehooks"
	"example.org/changeover/internal/testport"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// A way is one interface to one node. It returns the code that a wallet would see.
type way func(ctx context.Context, tx cmttypes.Tx) (uint32, error)

// ways turns REST on, and so comes before a node's start and after its settings.
func (p *process) ways() []way {
	rest := testport.Reserve(p.t)
	settings, _ := os.ReadFile(p.path("config", "app.toml")) // a fast node has none
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), fmt.Appendf(settings, "\n[api]\nenable = true\naddress = 'tcp://%s'\n", rest), 0o600))
	service := txService(p.t, p)
	return []way{
		func(ctx context.Context, tx cmttypes.Tx) (uint32, error) {
			res, err := p.BroadcastTxSync(ctx, tx)
			if made := client.CheckCometError(err, tx); made != nil { // as the SDK's command line does
				return made.Code, nil
			} else if err != nil {
				return 0, err
			}
			return res.Code, nil
		},
		func(ctx context.Context, tx cmttypes.Tx) (uint32, error) {
			res, err := service.BroadcastTx(ctx, &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC})
			if err != nil {
				return 0, err
			}
			return res.TxResponse.Code, nil
		},
		func(ctx context.Context, tx cmttypes.Tx) (uint32, error) {
			return postREST(ctx, http.DefaultClient, rest, tx)
		},
	}
}

// codeBy sends until the node gives a code.
func (p *process) codeBy(send way, tx cmttypes.Tx) (code uint32) {
	p.t.Helper()
	p.await("give a code", func() bool {
		var err error
		code, err = send(p.t.Context(), tx)
		return err == nil
	})
	return code
}

// errorBy sends until the node gives an error with these words, and fails at any code.
func (p *process) errorBy(send way, tx cmttypes.Tx, words string) {
	p.t.Helper()
	p.await("say "+words, func() bool {
		code, err := send(p.t.Context(), tx)
		require.Error(p.t, err, "code %d", code)
		return strings.Contains(err.Error(), words)
	})
}

// stall stops the only validator, once the others take transactions. It returns what they were given code 0 for meanwhile, by every way.
func stall(validator, entry *process, ways []way, others ...*process) (accepted cmttypes.Txs) {
	for i, p := range append(others, entry) {
		tx := payment(p.t, uint64(90+i))
		p.submit(tx)
		entry.awaitSaved(tx)
	}
	validator.kill()
	for i, send := range ways {
		for sequence := range uint64(3) {
			tx := larkspurtest.Payment(entry.t, people, uint64(1+i), 0, sequence)
			require.Zero(entry.t, entry.codeBy(send, tx))
			accepted = append(accepted, tx)
		}
	}
	return accepted
}

func (p *process) awaitAllSaved(txs cmttypes.Txs) {
	p.t.Helper()
	for _, tx := range txs {
		p.awaitSaved(tx)
	}
}

func (p *process) dropDatabases() {
	databases, err := filepath.Glob(p.path("data", "*.db"))
	require.NoError(p.t, err)
	for _, database := range databases {
		require.NoError(p.t, os.RemoveAll(database))
	}
}

// Both are killed before any block, and only one comes back.
func TestCodeZeroOutlivesTheNodeThatGaveIt(t *testing.T) {
	behindBothMempools(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		ways := entry.ways()
		peer.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress) // to it the entry is a stranger
		start(nodes...)
		accepted := stall(validator, entry, ways, peer)
		async, err := entry.BroadcastTxAsync(t.Context(), payment(t, 9))
		require.NoError(t, err)
		require.Zero(t, async.Code)
		entry.kill()
		peer.kill()
		start(validator, peer)
		validator.awaitAllSaved(append(accepted, payment(t, 9)))
	})
}

// It cannot see what became of them in the blocks that it skips, and nobody can tell it: the validator keeps no index.
func TestCodeZeroOutlivesThePeerAndASkipOverBlocks(t *testing.T) {
	behindBothMempools(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		ways := entry.ways()
		validator.config.TxIndex.Indexer = "null"
		start(nodes...)
		accepted := stall(validator, entry, ways, peer)
		peer.kill()
		entry.stop()
		entry.dropDatabases()
		start(validator)
		validator.submit(payment(t, 10))
		validator.awaitReady(validator.status().Height + 4*snapshotEvery)
		entry.trust(validator)
		start(entry)
		entry.awaitAllSaved(accepted)
		require.Positive(t, entry.status().StateBytesFetched)
	})
}

// The first came from a stock node, and is nobody's promise. But the second cannot run without it.
func TestCodeZeroCoversTheAccountsEarlierTransactions(t *testing.T) {
	behindBothMempools(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		start(nodes...)
		stall(validator, entry, nil, peer)
		first, second := larkspurtest.Payment(t, people, 1, 0, 0), larkspurtest.Payment(t, people, 1, 0, 1)
		entry.sendAsStranger(first)
		entry.submit(second)
		entry.kill()
		peer.kill()
		start(validator, peer)
		validator.awaitSaved(second)
	})
}

// So the old set leaves: both that have the transactions at once, in a stall, and the node that stays has no room.
func TestCodeZeroOutlivesBothItsNodesIfTheyAreStopped(t *testing.T) {
	behindBothMempools(t, 1, 3, func(t *testing.T, nodes []*process) {
		validator, entry, peer, full := nodes[0], nodes[1], nodes[2], nodes[3]
		ways := entry.ways()
		full.config.Mempool.Size = 2
		start(nodes...)
		accepted := stall(validator, entry, ways, peer, full)
		peer.signal(syscall.SIGTERM)
		entry.stop()
		require.NoError(t, <-peer.exited)
		peer.cmd = nil
		start(validator)
		validator.awaitAllSaved(accepted)
	})
}

func TestNoCodeZeroRestsOnOneNodeOrOnAStrangersWord(t *testing.T) {
	behindBothMempools(t, 1, 3, func(t *testing.T, nodes []*process) {
		validator, entry, stranger, stock := nodes[0], nodes[1], nodes[2], nodes[3]
		ways := entry.ways()
		stock.kind = stockDaemon
		entry.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s,%s@%s", validator.id, validator.config.P2P.ListenAddress, stock.id, stock.config.P2P.ListenAddress)
		start(nodes...)
		stall(validator, entry, nil, stranger, stock)
		var answers []func() uint32
		var asked []func() bool
		for i, send := range ways {
			tx := payment(t, uint64(1+i))
			answered, answer := asking(t, func() (uint32, error) { return send(t.Context(), tx) })
			asked, answers = append(asked, answered), append(answers, answer)
		}
		stranger.await("hold them", func() bool {
			held, err := stranger.NumUnconfirmedTxs(t.Context())
			return err == nil && held.Total >= len(ways)
		})
		require.Never(t, func() bool { return asked[0]() || asked[1]() || asked[2]() }, 2*time.Second, 50*time.Millisecond)
		start(validator)
		for _, answer := range answers {
			require.Zero(t, answer())
		}
	})
}

// smallBlocks proposes so many of the users' transactions at most.
type smallBlocks struct {
	abci.Application
	most int
}

func (s smallBlocks) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	res, err := s.Application.PrepareProposal(ctx, req)
	if err != nil {
		return nil, err
	}
	offered, taken := res.Txs, 0
	res.Txs = nil
	for _, tx := range offered {
		if free := changeovertypes.IsHeartbeatTx(tx); free || taken < s.most {
			if res.Txs = append(res.Txs, tx); !free {
				taken++
			}
		}
	}
	return res, nil
}

func init() {
	for name, most := range map[string]int{"one at a time": 1, "small blocks": 4} {
		daemons[name] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return smallBlocks{app, most} }}
	}
}

// The first empties the account, so every mempool drops the second.
func TestCodeZeroIsKeptAfterATopUpAndNoCodeIsGivenMeanwhile(t *testing.T) {
	behindBothMempools(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		ways := peer.ways()
		validator.kind, validator.config.Consensus.TimeoutCommit = "one at a time", 500*time.Millisecond
		start(nodes...)
		stall(validator, entry, nil, peer)
		emptying, unfunded := transfer(t, 1, 2, people.Balance), larkspurtest.Payment(t, people, 1, 0, 1)
		entry.submit(emptying)
		entry.submit(unfunded)
		entry.kill()
		start(validator)
		peer.awaitSaved(emptying)
		for _, send := range ways {
			peer.errorBy(send, larkspurtest.Payment(t, people, 1, 7, 1), "insufficient funds")
		}
		peer.submit(transfer(t, 2, 1, 1000))
		peer.awaitSaved(unfunded)
	})
}

func TestACodeIsOnlyForWhatCanNeverRun(t *testing.T) {
	onEveryKind(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, dear := nodes[0], nodes[1]
		ways := dear.ways()
		dear.gasPrice = "1ulark"
		start(nodes...)
		validator.submit(payment(t, 1))
		dear.awaitReady(dear.awaitSaved(payment(t, 1)) + 2)
		send := banktypes.NewMsgSend(people.Address(3), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
		expired := larkspurtest.Edited(t, people, 3, larkspurtest.Tx(t, people, 3, 0, send), func(body *txtypes.TxBody, _ *txtypes.AuthInfo) { body.TimeoutHeight = 1 })
		for _, by := range ways {
			dear.errorBy(by, payment(t, 2), "insufficient fee")
			require.Equal(t, sdkerrors.ErrTxDecode.ABCICode(), dear.codeBy(by, cmttypes.Tx("nonsense")))
			require.NotZero(t, dear.codeBy(by, expired))
			require.NotZero(t, dear.codeBy(by, larkspurtest.Payment(t, people, 1, 7, 0)), "its sequence is used")
			require.Zero(t, dear.codeBy(by, payment(t, 1)), "it has run")
		}
		validator.submit(payment(t, 2))
		dear.awaitSaved(payment(t, 2))
	})
}

// Each wallet sends every transaction once, to any node and by any way, and never again. After anything but code 0 it signs another in its place.
func TestEveryAnswerHoldsUnderKillsPausesWipesAndFullMempools(t *testing.T) {
	behindBothMempools(t, 1, 3, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.kind, validator.config.Consensus.TimeoutCommit = "small blocks", 200*time.Millisecond
		var ways []way
		for _, p := range nodes {
			p.config.Mempool.Size = 30
			ways = append(ways, p.ways()...)
		}
		start(nodes...)
		var mu sync.Mutex
		var refused cmttypes.Txs
		accepted, signed := map[[2]uint64]cmttypes.Tx{}, map[[2]uint64]cmttypes.Txs{}
		sending, enough := context.WithCancel(t.Context())
		var wallets sync.WaitGroup
		for account := uint64(1); account <= 12; account++ {
			wallets.Go(func() {
				for sequence, attempt := uint64(0), int64(1); sending.Err() == nil; attempt++ {
					amount := sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, attempt))
					tx := larkspurtest.Tx(t, people, account, sequence, banktypes.NewMsgSend(people.Address(account), people.Address(0), amount))
					patient, cancel := context.WithTimeout(sending, 3*time.Second)
					code, err := ways[rand.N(len(ways))](patient, tx)
					cancel()
					mu.Lock()
					switch claim := [2]uint64{account, sequence}; {
					case err != nil && strings.Contains(err.Error(), "has not kept"):
						refused = append(refused, tx) // it was shown to nobody, so it must not run either
					case err != nil:
						signed[claim] = append(signed[claim], tx)
					case code == 0:
						accepted[claim], sequence = tx, sequence+1
					default:
						refused = append(refused, tx)
						sequence++ // an earlier attempt has used it
					}
					mu.Unlock()
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		wipe := func(p *process) {
			p.kill()
			p.dropDatabases()
			require.NoError(t, os.RemoveAll(p.path("data", "accepted-txs")))
			require.NoError(t, os.RemoveAll(p.path("data", "cs.wal")))
			start(p)
		}
		restart := func(p *process) { p.kill(); start(p) }
		pause := func(p *process) {
			p.signal(syscall.SIGSTOP)
			time.Sleep(2 * time.Second)
			p.signal(syscall.SIGCONT)
		}
		for i, fault := range []func(*process){pause, wipe, restart, pause, restart, restart, wipe, pause} {
			for _, p := range nodes {
				p.awaitReady(validator.status().Height + 3)
			}
			fault(nodes[i%len(nodes)])
		}
		enough()
		wallets.Wait()
		nodes[1].kill() // for good

		ran := func(tx cmttypes.Tx) bool {
			res, err := validator.Tx(t.Context(), tx.Hash(), false)
			return err == nil && res.TxResult.Code == 0
		}
		for claim, tx := range accepted {
			validator.await(fmt.Sprint("run what had code 0, or its signer's rival, at ", claim), func() bool {
				return ran(tx) || slices.ContainsFunc(signed[claim], ran)
			})
		}
		for _, tx := range refused {
			assert.False(t, ran(tx), "it was refused")
		}
		require.Greater(t, len(accepted), 30)
		t.Logf("%d had code 0, %d were refused, and %d sequences had an open answer", len(accepted), len(refused), len(signed))
	})
}

// Both would give the other a receipt for it.
func TestNoCodeZeroRestsOnAReceiptBelowTheValidatorsPrice(t *testing.T) {
	behindBothMempools(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		validator.gasPrice = "0.1ulark"
		start(nodes...)
		entry.awaitReady(5)
		peer.awaitReady(5)
		paying := func(from uint64, fee int64) cmttypes.Tx {
			send := banktypes.NewMsgSend(people.Address(from), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
			return larkspurtest.SignedTx(t, people.Key(from), population.AccountNumber(from), 0, sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, fee)), send)
		}
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := entry.BroadcastTxSync(brief, paying(1, 1))
		require.ErrorIs(t, err, context.DeadlineExceeded)

		validator.kill()
		require.Zero(t, entry.codeFor(paying(2, people.Balance/2)), "though no block has shown a price")
	})
}

// The peer that stays has never had them in memory. The holder is stopped before it has caught up, or before it has a state at all.
func TestCodeZeroIsHandedOnInEveryStage(t *testing.T) {
	for _, stage := range []string{"behind", "stateless", "waiting for its signer"} {
		t.Run(stage, func(t *testing.T) {
			nodes := newNetwork(t, 1, 3)
			validator, entry, peer, staying := nodes[0], nodes[1], nodes[2], nodes[3]
			entry.answerOnReceipts()
			start(nodes...)
			staying.awaitReady(3)
			staying.kill()
			entry.awaitReady(5)
			stall(validator, entry, nil, peer)
			yes, err := entry.BroadcastTxAsync(t.Context(), payment(t, 1))
			require.NoError(t, err)
			require.Zero(t, yes.Code)
			if entry.kill(); stage == "stateless" {
				entry.dropDatabases()
				entry.trust(peer)
			}
			peer.kill()

			if stage == "waiting for its signer" {
				entry.config.PrivValidatorListenAddr = "tcp://" + testport.Reserve(t)
			}
			start(staying, entry)
			staying.await("meet the holder, if that can dial", func() bool {
				info, err := staying.NetInfo(t.Context())
				_, silence := entry.Status(t.Context())
				return err == nil && (info.NPeers > 0 || stage == "waiting for its signer" && !errors.Is(silence, syscall.ECONNREFUSED))
			})
			entry.signal(syscall.SIGTERM)
			if entry.cmd, err = nil, <-entry.exited; stage != "waiting for its signer" { // which it gives up on
				require.NoError(t, err)
			}
			staying.kill()
			start(validator, staying)
			validator.awaitSaved(payment(t, 1))
		})
	}
}
