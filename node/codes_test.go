package node_test

import (
	"context"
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
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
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
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/testing/testport"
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

// stall stops the only validator, once the others take transactions.
func stall(validator *process, others ...*process) {
	for i, p := range others {
		tx := payment(p.t, uint64(90+i))
		p.submit(tx)
		others[0].awaitSaved(tx)
	}
	validator.kill()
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

// In a stall two nodes that name each other hold the transactions, which is no reason for code 0. After it, the loss of both takes nothing back.
func TestCodeZeroComesOnlyWithTheBlockByEveryWay(t *testing.T) {
	onEveryKind(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		ways, service := entry.ways(), txService(t, entry)
		ways = append(ways,
			func(ctx context.Context, tx cmttypes.Tx) (uint32, error) {
				res, err := entry.BroadcastTxAsync(ctx, tx)
				if err != nil {
					return 0, err
				}
				return res.Code, nil
			},
			func(ctx context.Context, tx cmttypes.Tx) (uint32, error) {
				res, err := service.BroadcastTx(ctx, &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode_BROADCAST_MODE_ASYNC})
				if err != nil {
					return 0, err
				}
				return res.TxResponse.Code, nil
			})
		start(nodes...)
		stall(validator, entry, peer)
		var txs cmttypes.Txs
		var answers []func() uint32
		var asked []func() bool
		for i, send := range ways {
			tx := payment(t, uint64(1+i))
			answered, answer := asking(t, func() (uint32, error) { return send(t.Context(), tx) })
			txs, asked, answers = append(txs, tx), append(asked, answered), append(answers, answer)
		}
		peer.awaitHolding(txs...)
		require.Never(t, func() bool { return slices.ContainsFunc(asked, func(answered func() bool) bool { return answered() }) }, 2*time.Second, 50*time.Millisecond)
		start(validator)
		for _, answer := range answers {
			require.Zero(t, answer())
		}
		entry.kill()
		peer.kill()
		validator.awaitAllSaved(txs)
	})
}

func (p *process) awaitHolding(txs ...cmttypes.Tx) {
	p.t.Helper()
	p.await("hold the transactions", func() bool {
		held, err := p.UnconfirmedTxs(p.t.Context(), nil)
		return err == nil && !slices.ContainsFunc(txs, func(tx cmttypes.Tx) bool { return cmttypes.Txs(held.Txs).Index(tx) < 0 })
	})
}

func TestANodeThatIsStoppedPassesOnItsMempool(t *testing.T) {
	onEveryKind(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		start(nodes...)
		stall(validator, entry, peer)
		txs := cmttypes.Txs{larkspurtest.Payment(t, people, 1, 0, 0), larkspurtest.Payment(t, people, 1, 0, 1), payment(t, 2)}
		for _, tx := range txs {
			entry.leave(tx)
		}
		entry.stop()
		start(validator)
		validator.awaitAllSaved(txs)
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
func TestWhatABlockLeavesUnfundedGetsNoCodeAndRunsIfSentAgainAfterATopUp(t *testing.T) {
	behindBothMempools(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		ways := peer.ways()
		validator.kind, validator.config.Consensus.TimeoutCommit = "one at a time", 500*time.Millisecond
		start(nodes...)
		stall(validator, entry, peer)
		emptying, unfunded := transfer(t, 1, 2, people.Balance), larkspurtest.Payment(t, people, 1, 0, 1)
		entry.leave(emptying)
		_, answer := asking(t, func() (string, error) {
			_, err := entry.BroadcastTxSync(t.Context(), unfunded)
			return fmt.Sprint(err), nil
		})
		peer.awaitHolding(unfunded)
		start(validator)
		peer.awaitSaved(emptying)
		require.Regexp(t, "may still take effect.*insufficient funds", answer())
		for _, send := range ways {
			peer.errorBy(send, larkspurtest.Payment(t, people, 1, 7, 1), "insufficient funds")
		}
		peer.submit(transfer(t, 2, 1, 1000))
		peer.submit(unfunded)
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
			validator.await(fmt.Sprint("have run what had code 0, at ", claim), func() bool { return ran(tx) })
		}
		for _, tx := range refused {
			assert.False(t, ran(tx), "it was refused")
		}
		require.Greater(t, len(accepted), 30)
		t.Logf("%d had code 0, %d were refused, and %d sequences had an open answer", len(accepted), len(refused), len(signed))
	})
}

// The nodes that hold it ask less, as they do when the validators' price rises.
func TestNoCodeZeroIsGivenBelowTheValidatorsPrice(t *testing.T) {
	onEveryKind(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		start(nodes...)
		stall(validator, entry, peer)
		answered, _ := asking(t, func() (*coretypes.ResultBroadcastTx, error) { return entry.BroadcastTxSync(t.Context(), payment(t, 1)) })
		peer.awaitHolding(payment(t, 1))
		validator.gasPrice = "0.1ulark"
		start(validator)
		entry.submit(sendForFee(t, 2, 0, 0, 1, people.Balance/2))
		entry.awaitReady(validator.status().Height + 5)
		require.False(t, answered())
	})
}

func TestNoCodeZeroIsGivenBehindADearerSentry(t *testing.T) {
	nodes := newNetwork(t, 1, 3)
	validator, sentry, entry, peer := nodes[0], nodes[1], nodes[2], nodes[3]
	validator.listOnly(sentry)
	entry.listOnly(sentry, peer)
	peer.listOnly(sentry, entry)
	standard(nodes...)
	start(nodes...)
	stall(sentry, entry, peer)
	sentry.gasPrice = "0.1ulark"
	start(sentry)
	entry.awaitReady(validator.status().Height + 5)
	answered, _ := asking(t, func() (*coretypes.ResultBroadcastTx, error) { return entry.BroadcastTxSync(t.Context(), payment(t, 1)) })
	peer.awaitHolding(payment(t, 1))
	entry.submit(sendForFee(t, 2, 0, 0, 1, people.Balance/2))
	entry.awaitReady(validator.status().Height + 5)
	require.False(t, answered())
}
